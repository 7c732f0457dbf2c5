# The logs of resigned standbys kept all others out

**Found by** an independent model-run check of the core. No release has this bug.

**How it showed.** Next turns grew 60 idle sessions until three copies of each needed 98% of the memory. About 57 standbys would have fitted, but none had one, and none returned. A crash of two nodes then ended all 11 or 12 sessions of that pair with `session_lost`.

**Cause.** A standby resigns when all logs exceed [31/32 of the memory](bug-standby-drops-last-log.md). It then retained its log, which still counted, and which is evicted only at 100%. So each resignation freed nothing. The retention of 10 s never ended either, because each new offer of the role restarted it.

**Fix.** A follower that resigns drops its log, as it already dropped its blocks.

**Rejected.** Not counting retained logs would keep them until the memory is full. The eviction would then take the oldest log, which can be that of a standby that is still copying.

**Cost.** A node that becomes the standby again within 10 s copies the log again.

**What remains.** Members' logs may fill more than two thirds of the memory, so not every session has a standby then. Its status shows `standby: null`, and it survives the loss of only one node.

**Test.** `TestStandbysThatFitRemain` had 2 standbys of the 57 that fit before. The check's script now has 55 or 56.
