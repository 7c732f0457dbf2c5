# Failovers fill the only nodes that other sessions can use

**Found by** an independent model-run check of the fixes to admission. 6a90e0b has it too. It is open.

**How it shows.** Four nodes are full. One is frozen for 1.5 s, and after its return another crashes. In 6 of 9 runs, 1 or 2 of 133 sessions end with `protection_lost`, although the returned node has free memory.

**Cause.** The returned node gets copies back, but is the standby of no session. Failovers prefer their standby, and so fill the other two survivors. A session that was on the crashed and the returned node can go only to those two.

**No fix has been tried.** A node that refuses a repair could give a buddy's copy to any node with space, before the failover gives up. Admission could also reserve the memory of one more survivor, which would lower the limit on four nodes from 71% to 63%. [A related bug](bug-uneven-memory.md) has that rule for new turns beside a full partner.

**Test.** `TestKnownIssues/standbys_fill_survivors`, which is expected to fail.
