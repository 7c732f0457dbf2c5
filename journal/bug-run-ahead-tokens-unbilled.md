# Tokens that ran ahead of a cancelled turn's claim were free

**Cause.** A stored turn generates while its start is written. If that write timed out, the turn stayed unclaimed, and a cancel ended it without a bill, although its tokens stayed readable.

**Fix.** A client that cancels a turn knows of it, so the turn is billed if it has tokens.

**Still open.** Such a turn is also free if it is abandoned, and its client reads it later. A bill would also charge clients that got only a 503 and never returned. Keeping those tokens out of the log until the claim would close it. That was not built, because the runner would have to hold their blocks outside the index, for a loss of at most 5 s of tokens after an outage of the store.

**Tests.** `TestTokensOfTurnCancelledBeforeItsStoredStartAreBilled`, and `TestTokensOfTurnAbandonedBeforeItsStoredStartAreBilled`, which is expected to fail.
