# An unstored request stayed in a stored session

**Found by** independent model-run checks of the clients and of the tenants. A `store: false` request of 75,000 tokens continued a stored response of 11. The tenant's charge stayed at 79 MB, and the text stayed in memory with `--cache-timeout 0`.

**Cause.** The request became a turn of the stored response's session. A log is kept and charged as a whole.

**Fix.** An owner refuses a turn that is stored unlike its session, in both directions. The gateway then creates a session that shares the blocks.

**Rejected.** Truncating the context when the turn is erased frees the blocks, but leaves the request in the log.

**Cost.** Such a request creates a session, so it needs etcd's quorum, and copies its history's tokens.

**Test.** `TestContinuations/unstored_request`.
