# Two crashes in a full cluster ended idle sessions

**Found by** an independent model-run check of the core.

**How it showed.** Five nodes held 300 idle sessions and as many running turns as they admitted. After two crashes, 17 to 26 idle sessions got `session_lost` although their standby lived, and 29 to 92 got `protection_lost`.

**Cause.** Running turns fail over first and take the memory. A standby's log counted as spare even with a vote, so it was evicted before its takeover had left the background queue. Other sessions found no memory for a second copy and ended, although the running turns would soon have freed it.

**Fix.** A standby with a vote keeps its log while it suspects a member. A stored session without a client waits for memory until its idle timeout, and tries again every 2 s.

**What remains.** A client that asks during the shortage still gets `protection_lost`: 21 of 300 in the check's script, and none got `session_lost`. A standby can still evict its log in the time that it needs to suspect a silent member.

**Test.** `TestIdleSessionsSurviveTwoCrashesInFullCluster` showed `protection_lost` before. Only the check's script has shown the eviction.
