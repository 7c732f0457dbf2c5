# Tokens that ran ahead of a cancelled turn's claim were free

**Cause.** A stored turn generates while its start is written. If that write timed out, the turn stayed unclaimed, and a cancel ended it without a bill, although its tokens stayed readable.

**Fix.** A client that cancels a turn knows of it, so the turn is billed if it has tokens.

**Abandoned turns.** Such a turn stayed free if it was abandoned, and its client read it later. Its client holds the session's ID and can fetch the tokens, so [the rule](deferred-bills.md) now bills them, unless the turn is the session's first. That also charges a client that got only a 503 and never returns, for at most 5 s of tokens. Keeping them out of the log until the claim was not built, because the runner would have to hold their blocks outside the index.

**Tests.** `TestTokensOfTurnCancelledBeforeItsStoredStartAreBilled` and `TestTokensOfTurnAbandonedBeforeItsStoredStartAreBilled`.
