# One crash ended admitted streams with log protection

A model-run check of the core found it on 5be62f35.

**Symptom.** Six nodes admitted turns of a third of their memory until they refused. After one crash, both streams of that node ended with `session_unavailable`.

**Cause.** A buddy reserved nothing for the blocks of a log-protected turn. The only reserve was the share of memory that an even spread over the survivors needs, and contexts are not divisible.

**Fix.** The ledger sums those turns' blocks for each failure domain, as it does for the engine's cache. A node admits an owned or backed turn only if its committed memory and the largest such sum fit. Reserving each copy in full was rejected, because that would undo the purpose of log protection.

**After a drain.** A model-run check of that fix drained a node first. Repairs and drains admit any buddy, so the next crash ended a stream again in 4 of 5 runs. A buddy without that memory now reports itself as overcommitted. That alone changed nothing, because rebalancing skipped log-protected sessions altogether. It now replaces their buddies, which copies only the log, and still never their owners.

**Cost.** The first case admits 8 turns instead of 12. Small contexts that are spread evenly meet the earlier limit first. Placement still weighs a log-protected session as one block, so beside fully protected sessions a buddy refuses before the others are tried.

**Test.** `TestAdmittedLogProtectedTurnsSurviveACrash`. Without the fix, 2 of 12 turns wait for memory.
