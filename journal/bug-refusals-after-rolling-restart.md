# Next turns got 503 after a rolling restart, beside empty nodes

**Found by** an independent check of the operator's tools.

**How it showed.** Six nodes on three racks had 48 usable slots and 36 idle sessions. After each node was drained and restarted, the first owned 25 of them. All then asked for a turn, and 5 to 7 still got 503 after ten attempts, while one node ran nothing.

**Cause.** The last drain on each rack moves all its copies to the rack's other nodes, and [nothing moves for balance](no-moves-for-balance.md). A refused turn does move its session, but that has three dead ends:

1. The new buddy was the standby, even a full one, because it needs no copy. Buddy and standby exchanged their roles at each refusal.
2. A full owner whose partners were all full could not reach an empty node of its own rack.
3. One owner's turns could all have the same buddy, whose takeover reserve then took all its slots.

**Open.** `TestNextTurnsAreAdmittedAfterRollingRestart` is expected to fail.
