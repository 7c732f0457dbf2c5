# A move asked the same node forever

**Found by** reading the trace of simulator seed 700065852, in which an owner offered a session to one node 145 times, and never to the other node of that rack.

**How it showed.** A drain did not end although a node had room for the session. The same held for a move that separates the racks of a session's members.

**Cause.** The planner knows a candidate's free blocks, but not whether the log and the turn's reservation fit. Failovers and searches for a standby remember who has refused. Moves did not, so the cheapest candidate was selected again after each refusal.

**Fix.** For the rest of the epoch, the owner first tries the nodes that have not refused. It takes only one that is reliable, has the same engine and keeps the members on two racks. If none is left, it selects as before and forgets the refusals.

**Cost.** After a refusal that would not have been repeated, the move uses the second best node.

**Test.** `TestDrainTriesNodeAfterRefusal`.

**A wrong guess.** The fix does not help the seed itself, where [the other node refuses too](rare-seeds.md#200000-seeds-at-5fe5bdb), or `TestFullClusterDrainsAfterReturn`.
