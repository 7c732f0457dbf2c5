# A buddy that could not run the session counted as full protection

**Found by** an independent model-run check of the engines.

**How it showed.** One crash ended fully protected sessions with `restore_failed`. Their buddy had the same weights under another model name, or a smaller `--llama-context`.

**Cause.** Nodes paired by fingerprint alone, and a turn's limit came from its owner's context alone.

**Fix.** Nodes without a common model are no partners. Every search for a buddy or standby carries the session's model and the length that its running turn can reach, and skips nodes that lack either. A new turn gets the lowest context limit among the nodes that could have to continue it, which `/v1/models` already reported.

**Rejected.** Adding models and context to the fingerprint would turn each such change into a rollout of weights, and would not pair with the previous release. Requiring equal lists of models would split a cluster during an upgrade that adds a model.

**Cost.** A raised context takes effect only after the last node has it, and a lowered one with the first. Nodes of the previous release do not tell their limit, and count as large enough.

**Tests.** `TestFollowersCanRunTheirSessions` and `TestTurnFitsTheSmallestContext` in the simulator.
