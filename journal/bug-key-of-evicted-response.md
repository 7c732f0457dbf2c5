# An unstored request took the key of an evicted response

**Found by** two model-run checks. A chat completion with the `Idempotency-Key` of a response that had left its nodes got 200 instead of 409. While its context stayed cached, the response's own retry got 409, and its continuation 503.

**Cause.** Both have the same derived session ID, and an unstored create never asked the store.

**Fix.** An unstored create with a key now lists that ID's chain first. Unstored requests must not depend on the store, so it proceeds after an error or 500 ms, and after such a timeout the tenant's requests skip the check for 10 s. During an outage the bug therefore remains. Separate IDs for the two kinds were rejected: they lose the 409, and a retry across the upgrade would run twice.

**Cost.** One listing before each unstored request with a key.

**Test.** `TestUnstoredRequestCannotTakeTheKeyOfAnEvictedResponse`.
