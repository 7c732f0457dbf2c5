# S3's 409 kept members from starting

**Found by** a model-run check, with a proxy that answers the second of two overlapping conditional writes with 409 `ConditionalRequestConflict`, as AWS documents. 18 to 20 of 20 starts failed, because the check at the start races two writes on purpose. A change of a conversation got 503.

**Cause.** AWS asks for a retry of that reply, and its SDK makes none.

**Fix.** The bucket repeats such a write for about a second. The check at the start is repeated twice after any error that does not show an unsafe store, because SeaweedFS once answered its race with 500.

**Test.** `TestConcurrentWriteIsRepeated`. A first version retried until its context ended, and hung the test in which the server answers 409 forever.
