# The summary of a request with a key was billed for an error

**Found by** reading the code, after the [same mistake](bug-keyed-background-error-billed.md) in background responses.

**How it showed.** A request with an idempotency key was compacted, and its answer got 429 `quota_exceeded`. The summary was billed, although no retry need follow.

**Cause.** The gateway did not retract such a summary, because a retry can get it from the answer's session, and then knew no turn for which to revoke the retraction.

**Fix.** The request that started the summary retracts it, as one without a key does. The answer saves the UID and the length of the summary's turn with its text. Every request that gives the summary to a client writes a `delivery` line for that turn: the first, a retry, and any read of the stored response's source. A retry writes it with its answer, and no longer when it has read the summary, so a second refusal bills nothing.

**Rejected.** The retraction could name the answer's turn, and lapse if that is billed. But a request that gets 503 does not know whether its answer's turn exists.

**Cost.** One log line for each such request, and about 60 bytes in the answer's log. The operator pays for a summary that no retry gets.

**Tests.** `TestKeyedSummaryOfRefusedAnswerIsNotBilled` and `TestSavedSummaryIsBilledWhenDelivered`. While the first was expected to fail, it also passed if the answer was not refused. It now requires the refusal.
