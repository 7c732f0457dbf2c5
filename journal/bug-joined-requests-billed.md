# Two requests with one key were billed for errors

**Found by** reading the fix for [one such request](bug-keyed-error-billed.md).

**How it showed.** A retry joined the running turn of a request without a stream. Both got only 503, and the turn was billed.

**Cause.** The owner marked its record as `shared`, because it had accepted two calls. That voids a retraction.

**Fix.** The owner counts all requests with the turn's key as one reader. It knows them by their nonce, which a gateway now also sends when it repeats such a call after a failover. A retry that gets the turn already revoked the retraction. The first request now does so too, with a `delivery` line, because a duplicate that joins before the turn's confirmation can retract it. Any other reader still makes the turn `shared`.

**Rejected.** Ignoring `shared` altogether would leave a reader of the session API unbilled if its gateway is [killed](bug-reader-without-delivery-line.md). Comparing the number of readers with that of retractions fails after a failover, where each owner has seen only some.

**Cost.** One short line for each request with a key and without a stream. An owner of 6a90e0b writes no `shared` at all.

**Tests.** `TestJoinedRequestsWithOnlyErrorsAreNotBilled`, `TestKeyedTurnOfNewOwnerIsNotShared` and `TestDuplicateDoesNotRetractDeliveredTurn`.
