# An expired turn was reported as deleted

**Found by** an independent model-run check of the clients.

**How it showed.** After a gateway's pause of over `--abandon-timeout`, a chat completion whose client had never left got 404 `session_deleted`. The SDKs do not retry that, and the turn was billed.

**Cause.** The owner had cancelled and erased the readerless turn. The gateway took every absent turn or record for a client's deletion, and only a retryable error makes it retract the bill.

**Fix.** An owner keeps a turn for at least `wire.MinReaderWait` after it has lost a reader. So an absence proves a deletion only if the owner is known to have had the reader within that time, which the echo in its frames shows. Otherwise an unstored request gets the retryable `session_unavailable`, and is not billed unless it was streamed.

**Rejected.** Keeping the turn until its gateway has ended would hold slots and memory for 10 minutes after a power loss, and only move the limit. A marker in etcd for each expired session would add a write and a key for most unstored requests.

**Cost.** If a client deletes the session of a running unstored request while that request's gateway has had no working owner for a second, the request gets 503 instead of 404.

**Tests.** `TestExpiredTurnIsRetryable`, `TestDeletionOfUnstoredTurnIsFinal` and the script `long_gateway_pause`, which also checks the bill.
