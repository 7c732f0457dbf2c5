# Two crashes in a full cluster ended idle sessions

**Found by** an independent model-run check of the core.

**How it showed.** Five nodes held 300 idle sessions and as many running turns as they admitted. After two crashes, 17 to 26 idle sessions got `session_lost` although their standby lived, and 29 to 92 got `protection_lost`.

**Cause.** Running turns fail over first and take the memory. A standby's log counted as spare even with a vote, so it was evicted before its takeover had left the background queue. Other sessions found no memory for a second copy and ended, although the running turns would soon have freed it.

**Fix.** A standby with a vote keeps its log while it suspects a member. A stored session without a client waits for memory until its idle timeout, and tries again every 2 s.

**What remains.** A client that asks during the shortage still gets `protection_lost`: 21 of 300 in the check's script, and none got `session_lost`.

**Test.** `TestIdleSessionsSurviveTwoCrashesInFullCluster` showed `protection_lost` before. Only the check's script has shown the eviction.

## Eviction before the suspicion

**Found by** a later independent model-run check of the core. With ten nodes, 400 idle sessions and full memory, two crashes ended 1 to 3 idle sessions in 6 of 7 runs.

**Cause.** Other nodes noticed the crashes first, and their failovers filled the standby's memory while it suspected nobody. Two more paths dropped a vote at once: `renewRole` when the logs did not fit, and when its claim failed.

**Fix.** Rule 28: a standby pings all members, and gives up its vote only when each has answered. If it suspects one first, it keeps the log. So that no turn is suspended for that round trip, the standbys' logs give way at 31/32 of the memory, and blocks that have not arrived yet may wait for the answers.

**Rejected.** Reserving the logs would cut the capacity for idle sessions by a third, and new standbys would take the memory that repair needs. Waiting for the epoch that ends the vote needs etcd and the background queue. Counting the logs as freed during the wait would exceed `--memory`.

**Cost.** Standbys lose their logs at 97% of the memory instead of 100%. If members are silent and the arriving blocks do not fit, a running turn is suspended instead of an idle session being lost.

**Test.** `TestFailoversEvictNoLastLog` lost sessions in 2 of its 4 seeds before.

## A proposed log exceeded the memory during that round trip

**Found by** the simulator, in 10 of 358,000 seeds. All had single logs far above 1/32 of `--memory`.

**Cause.** A candidate accepted a log because spare logs could make room for it. Since rule 28, one with a vote stays for a round trip, and the 1/32 of the memory that is free for that was too little.

**Fix.** A candidate refuses a log that does not fit beside the voting logs, and starts the resignations that let the next attempt succeed.

**Rejected.** Evicting the voting log at once, as a last resort, would risk an idle session to avoid some milliseconds over the limit.

**Cost.** Such a proposal goes to another node, or is repeated after 100 ms. A create can get the retryable `no_capacity`.

**What remains.** A next turn whose log takes over 1/32 of the memory can still exceed the limit for that round trip, as in seed 86690. The same rule [refused such turns indefinitely](bug-standby-logs-refuse-turn.md). `TestLongTurnLogsStayWithinMemory` shows it, and is expected to fail.

**Test.** The other nine seeds pass, and `TestRegressionSeeds` has five of them.
