# All branches of a response got the same sample

**Found by** a model-run check of 5be62f35. Eight requests with one `previous_response_id`, a temperature and no seed got one answer.

**Cause.** A response inherited its parent's seed even if a node had drawn that.

**Fix.** A response records that its seed is random, and its branches draw their own. The one that becomes the session's next turn keeps the seed, so it still needs neither the history nor a new session. The flag marks the random case, so that the seeded chains of 5be62f35 stay reproducible.

**Cost.** Branches of a response that 5be62f35 has stored still inherit its seed.

**Still open.** A branch of the session API copies a random seed too (`TestBranchesOfUnseededSessionDiffer`). Its seed is in the copied log, and a repeated branch is recognized by that log's bytes. So with another seed, a retry through a gateway of 5be62f35 would get 409. A seed in the object's header would avoid that, but every node would have to apply it. Neither was built.

**Test.** `TestOnlySentSeedIsInherited` in `internal/gateway/openai`.
