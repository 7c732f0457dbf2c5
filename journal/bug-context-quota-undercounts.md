# A tenant took many times its `context-bytes`

**Found by** an independent, model-run check, after a review of the design.

**How it showed.** With a quota of 16 MiB, responses with 20 log probabilities took 80 MiB of logs, and another tenant got 503. Turns with `max_tokens` 30,000 took 449 MiB.

**Cause.** The charge counted 24 bytes of log for each token, and 1,024 tokens of a running turn. A token with log probabilities takes about 360, and nodes reserve 8,192 tokens or all of `max_tokens`. Admission used the 24 bytes too.

**Fix.** A session's events count at their real size. A running turn counts what its nodes reserve, or what `min_tokens` and `ignore_eos` force if that is more. The gateway's estimate for a burst, and the nodes' reservations, use the same sizes.

**Cost.** A session's turn whose `max_tokens` cannot fit into the quota now gets 429. Fewer turns without a limit run at once within a quota. A turn with log probabilities reserves space for all 20 alternatives, because a node does not parse the request's options. During an upgrade, a gateway of the last release frees a finished turn's quota up to 3 s late.

**What remains.** A turn that its model may end can still grow past its 8,192 tokens. That counts as it happens and refuses the tenant's later turns, but ends none. Charging the whole context in advance would admit only a few turns of an agent.

**Test.** `TestContextQuota`. Its tenant `long` had required that five turns of 500,000 tokens fit into 1 MiB, which was this bug.
