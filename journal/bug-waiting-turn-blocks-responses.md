# A turn that waited for the last old node blocked its session's earlier responses

**Found by** an independent model-run check of the [fix for rollouts](bug-rollout-ends-turns.md), which caused it.

**How it showed.** The last node with the old weights crashed and stayed away. Completed responses in the sessions of its turns got 503 for up to 10 minutes, and so did each request that continued one.

**Cause.** An owner whose turn cannot run answered every request for events with a retry, whichever turn it named. A turn that lacked memory or an engine had the same effect.

**Fix.** Such an owner still commits, so it now redirects only the calls for the running turn. It sends the events of finished turns, and refuses a turn that conflicts with the running one. The gateway then runs that continuation in a new session. An owner that is sealed, or may release nothing under `--hold-until-copied`, still redirects every call.

**Cost.** None.

**Tests.** `TestWaitingTurnDoesNotBlockFinishedTurns` in the simulator, and the script `waiting_turn_blocks_responses`.
