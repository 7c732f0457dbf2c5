# A duplicate could cancel the bill of an accepted background response

**Found by** an independent model-run review of the fix for [background errors](bug-keyed-background-error-billed.md).

**How it showed.** Only in a test that writes the duplicate's record itself. Two requests with one idempotency key reach a turn before its claim. The one that started it gets the response's ID, and the other an error, so its gateway retracts the turn. The owner has seen both and marks its record `shared`, but a successor does not. After a failover or a drain, a response that nobody read was therefore not billed.

**Cause.** Only a later request recorded that it had received the ID.

**Fix.** The request that started the turn records it too, with a `running` record that is `shared`.

**Rejected.** If only that request could retract, a retry after its lost reply would be billed for an error. A `replayed` record would bill the tokens in transit of an interrupted stream.

**Cost.** One more log line for each background response with a key.

**Test.** `TestDuplicateDoesNotRetractAcceptedBackgroundResponse`.
