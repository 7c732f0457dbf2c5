# A slow reader lost saved tokens at one crash or drain

**Found by** independent model-run checks of the clients and of clients' records.

**How it showed.** A chat stream whose client was still reading 60 s after the turn's end got `session_deleted` at the next crash or drain, after 13,055 of 59,926 characters.

**Cause.** The owner erased a finished unstored turn after `--abandon-timeout`, although it had a reader. That reader kept working until a new epoch made its gateway repeat the read. The expiry of a whole session did wait for readers, but each epoch starts without any, so stored and keyed turns had the same loss after their own timeouts.

**Fix.** No turn is erased under a reader. When a reader is interrupted, by a new epoch or because its gateway is silent, the session keeps its turns for `--abandon-timeout`. Appends carry the rest of that time, so a second epoch change neither ends nor restarts it. Time in which the owner is sealed does not count. The simulator then showed that the eviction of a cache could delete an earlier turn that its gateway had not erased yet. It now waits for the same time.

**Rejected.** Checking only for present readers misses the start of an epoch. Using the list of attached gateways as the timer would also prolong the sessions whose readers had finished.

**Cost.** A session can outlast its timeout by `--abandon-timeout` after a fault. An idle session's Append has two more trailing numbers, which the previous release skips.

**Tests.** `TestSlowReaderSurvivesEpochChange` and `TestSlowReaderSurvivesPausedGateway` in the simulator. The eviction has no test of its own, besides the check "unjustified deletion" of `TestSeeds`.

## The last batch

**Found by** a later independent model-run check, which lost the tails of 20 of 80 slow streams at one crash.

**Cause.** An owner removes a reader once it has sent the done event, and may then erase the turn. A gateway dropped all events for a paused call. After a failover, the repeated read gets its first batch before the owner learns of the pause, so a last batch was always dropped. The same loss needed no failover if the last batch was lost or outlasted the gateway's lease, because the turn's timeout had long passed.

**Fix.** A paused call drops only a batch that announces a backlog, for which the owner keeps the reader. It takes the others, which are at most those in transit. After the done event for a reader that was ever paused, the owner keeps the turn as for an interrupted reader.

**Rejected.** A flag that starts a reader paused leaves the race between a pause and the last batch, and older owners would ignore it. Holding the batch in the router until the call resumes takes the same memory, and the fencing check would then reject it.

**The changed check.** `TestWaitingDoneEventIsCheckedAgain/pause` required that a paused call drops its done event, which is this bug. `TestPausedCallGetsWaitingDoneEvent` requires the delivery. The cases for a closed call and a fenced owner are unchanged.

**Cost.** Up to 4 KiB more for each blocked stream. A session that a slow reader has just finished reading lasts at least `--abandon-timeout` longer, unless its turn is erased.

**Tests.** `TestPausedReaderKeepsLastBatch`, `TestSlowReaderRepeatsLastBatch` and the script `slow_reader_loses_last_batch`.
