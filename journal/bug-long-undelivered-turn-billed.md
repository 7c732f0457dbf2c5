# A long request that got only an error was billed

**Found by** an independent model-run check of the clients. No release had it.

**How it showed.** A request without a stream ran for over 55 s, and then got `gateway_draining` or `session_lost`. Its `running` record with 2,200 tokens was billed.

**Cause.** For those errors the gateway and the owner merely omitted the final record, which had sufficed before turns had periodic ones.

**Fix.** The gateway retracts the turn after any error but `session_deleted`, which the tenant has caused. With an idempotency key it at first did so only if the session was lost, which [was not enough](bug-keyed-error-billed.md).

A retraction no longer applies to a turn with a `shared` record. Otherwise a tenant could read a summary through the session API, have its answer refused, and pay for neither.

**Cost.** One more log line for each such request.

**Tests.** `TestDrainRetractsUndeliveredTurn`, `TestTokensInTransitAreNotBilled/request_without_a_stream` and `TestTurnWithAnotherReaderIsNotRetracted`.
