# A slow reader lost saved tokens at one crash or drain

**Found by** independent model-run checks of the clients and of clients' records.

**How it showed.** A chat stream whose client was still reading 60 s after the turn's end got `session_deleted` at the next crash or drain, after 13,055 of 59,926 characters.

**Cause.** The owner erased a finished unstored turn after `--abandon-timeout`, although it had a reader. That reader kept working until a new epoch made its gateway repeat the read. The expiry of a whole session did wait for readers, but each epoch starts without any, so stored and keyed turns had the same loss after their own timeouts.

**Fix.** No turn is erased under a reader. When a reader is interrupted, by a new epoch or because its gateway is silent, the session keeps its turns for `--abandon-timeout`. Appends carry the rest of that time, so a second epoch change neither ends nor restarts it. Time in which the owner is sealed does not count. The simulator then showed that the eviction of a cache could delete an earlier turn that its gateway had not erased yet. It now waits for the same time.

**Rejected.** Checking only for present readers misses the start of an epoch. Using the list of attached gateways as the timer would also prolong the sessions whose readers had finished.

**Cost.** A session can outlast its timeout by `--abandon-timeout` after a fault. An idle session's Append has two more trailing numbers, which the previous release skips.

**What remains.** A later independent check lost the tails of 20 of 80 slow streams. By the source, an owner removes a reader once it has sent the done event, but a gateway drops that batch if its call is paused. `slow_reader_loses_last_batch` shows it, as an expected failure.

**Tests.** `TestSlowReaderSurvivesEpochChange` and `TestSlowReaderSurvivesPausedGateway` in the simulator. The eviction has no test of its own, besides the check "unjustified deletion" of `TestSeeds`.
