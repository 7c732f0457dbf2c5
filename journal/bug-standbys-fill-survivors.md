# Failovers fill the only nodes that other sessions can use

**Found by** an independent model-run check of the fixes to admission. 6a90e0b has it too.

**How it shows.** Four nodes are full. One is frozen for 1.5 s, and after its return another crashes. In 6 of 9 runs, 1 or 2 of 133 sessions end with `protection_lost`, although the returned node has free memory.

**Cause.** The returned node gets copies back, but is the standby of no session. Failovers prefer their standby, and so fill the other two survivors. A session that was on the crashed and the returned node can go only to those two.

**Fix.** Admission reserves enough memory on all survivors together, so if every candidate refuses, the free memory is on the proposer itself. Its next `Prepare` offers that memory. A candidate that refuses again replaces the buddy of some of its own turns by the proposer, which frees the memory on a third node. One such step always suffices: if no session lacks a copy on the proposer, then the others are full of second copies, and no placement exists. The moves wait only for the log. While they are in progress, the refusal says so, and the failover neither yields nor ends.

**Failed attempts**, all in the simulator.

- Only moves in progress postponed the timeout. Without etcd, the turns that could move were still in their own failovers, so the waiting one yielded, and others took its memory: 1 of 60 runs. A prepared failover now counts too.
- The first guess for that run was a guard that stopped after a rejected move. It was wrong, but a margin in the size has replaced that guard.

**Rejected.**

- Reserving the memory of one more survivor would lower the limit on four nodes from 71% to 63%.
- Skipping a standby that is fuller than the mean needs current loads, and all survivors choose at the same moment.
- A flag on each node that refuses would also cause moves in large clusters, where the next candidate accepts.

**Cost.** None without such a refusal, and no capacity. A displaced turn reports `repairing` until its new buddy has the blocks. Each refuser acts by itself, so more turns move than are needed. `Prepare` and `PrepareReply` have a new optional field. A node of 6a90e0b neither offers memory nor moves its turns.

**What remains.** Only a session with a client makes an offer. Another waits for memory, as before. A planned move makes none either, so a drain in the same state can time out (`TestFullClusterDrainsAfterReturn`, expected to fail). Its failovers then save the streams. After [two crashes](bug-full-memory.md) the memory is really exhausted, so their pauses remain.

**Tests.** `TestFullClusterSurvivesCrashAfterReturn` in the simulator, and the script `standbys_fill_survivors`. Of 100 random clusters of four to six nodes, with unequal memory, racks and turns, 12 lost sessions before. None of 400 did afterwards, and no stream paused for over 3 s.
