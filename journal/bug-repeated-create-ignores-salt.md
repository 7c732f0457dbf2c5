# A repeated create with another cache_salt got the first one's turn

**Found by** a model-run check of 5be62f35. A create with an existing ID and another `cache_salt` got 200 instead of 409, so its client took the session for one with that salt.

**Cause.** The digest that identifies a repetition omits the salt.

**Fix.** A node compares the salt with the log's. Adding it to the digest would have refused true repetitions of the turns that 5be62f35 has started.

**Cost.** None.

**Test.** `TestRepeatedCreateWithAnotherSaltConflicts` in `internal/gateway`.
