# A lost reply of the store applied a conversation's change twice

**Found by** a model-run check of 5be62f35. S3 applied a write and lost the reply. Another request changed the conversation before the SDK's retry, and one POST added its item twice.

**Cause.** A writer recognized its write by the object's bytes, which the next writer empties.

**Fix.** Each change leaves an ID in the conversation's value, for ten minutes or, with an `Idempotency-Key`, for good. After any failed write the gateway reads the value again, and applies the change only if its ID is absent. The IDs share the list of response IDs, because 5be62f35 keeps that list and would drop a new field.

**Cost.** About 30 bytes for each recent change. A write that keeps failing is tried three times.

**Test.** `TestChangeWithLostReplyAppliesOnce` and `TestRandomChangesKeepEachItemOnce` in `internal/gateway/openai`.
