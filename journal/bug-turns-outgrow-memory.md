# Turns that outgrew the memory stopped silently

**Found by** an independent model-run check of the documented caveats.

**How it showed.** Without a fault, 13 of 19 admitted turns paused for up to 39 s. A lone turn whose buddy had less memory than its owner got no token and no error for 900 s, beside empty nodes.

**Cause.** A turn reserved only its next 8,192 tokens. A full node suspended turns, and nothing moved them or told their readers.

**Fix.**

- A turn reserves all of its `max_tokens` on owner and buddy, so admission refuses what cannot finish.
- A turn whose limit is only an upper bound still reserves 8,192 tokens ahead. That is one without `max_tokens`, or a conversation with a model that ends its turns itself. When such reservations exceed a node's memory, it tells its peers, and sessions move one at a time to nodes with space.
- If a member suspends the turn nevertheless, the owner counts as blocked. Readers get the retryable `session_unavailable`, and the turn continues once memory is free.

A failover still needs only the input and 8,192 tokens, so the larger reservation ends no session.

**Rejected.** Reserving an agent's fixed limit of 32,000 or 64,000 tokens would take 4 to 8 GB for each short answer of a model with 128 KiB a token. Ending the turn with `length` would make its output depend on the load.

**Cost.** Turns with `max_tokens` above 8,192 are refused earlier, also by an engine's cache. A chat completion or message cannot resume, so `session_unavailable` ends it where it used to wait. A turn's log entry has a new optional field, which the previous release ignores.

Turns with only an upper bound can also outgrow [an engine's own cache](bug-stuck-sequence.md).

**Tests.** `TestAdmittedTurnsHaveMemoryForMaxTokens` and `TestTurnsThatOutgrowTheirNodes` in the simulator. `TestAdmittedLongTurnsDoNotPause` replaces the process test that permitted pauses of 33 s.
