# A cache hit cut an answer short

**Found by** an independent model-run check of the clients. After 4.9 million tokens of one conversation with a short history, a chat completion ended with `length` after 75,487 of 200,000 tokens. The same request again gave all of them.

**Cause.** A continuation needed space in the session's log only for its input. The log keeps the output of all earlier turns, and a turn ends when the log is full.

**Fix.** A next turn also needs the space of its output, by the estimate that admission uses, 24 bytes a token. The gateway answers the refusal with a new session, which shares the blocks.

**Rejected.** The session's own mean size of an event as the estimate: `done` events hold up to 4 KiB of engine state, so sessions with short turns would never be continued.

**A regression.** A second independent check showed that the first version refused every next turn without `max_tokens` if the context limit was above 2.58 million. Such a turn of the session API now needs no space in advance, and no turn needs more than half of the log.

**Cost.** A conversation moves to a new session up to 24 MiB of log earlier. In the session API, such a turn gets `context_too_large` instead of a short answer. The estimate is not a bound: output that averages over 24 bytes a token up to its limit can still fill a nearly full log.

**Test.** `TestContinuationNeedsLogSpaceForItsOutput`.
