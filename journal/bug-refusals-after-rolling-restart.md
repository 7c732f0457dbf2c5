# Next turns got 503 after a rolling restart, beside empty nodes

**Found by** an independent check of the operator's tools.

**How it showed.** Six nodes on three racks had 48 usable slots and 36 idle sessions. After each node was drained and restarted, the first owned 25 of them. All then asked for a turn, and 5 to 7 still got 503 after ten attempts, while one node ran nothing.

**Cause.** The last drain on each rack moves all its copies to the rack's other nodes, and [nothing moves for balance](no-moves-for-balance.md). A refused turn does move its session, but that had three dead ends:

1. The new buddy was the standby, even a full one, because it needs no copy. Buddy and standby exchanged their roles at each refusal.
2. A full owner whose partners were all full could not reach an empty node of its own rack.
3. One owner's turns could all have the same buddy, whose takeover reserve then took all its slots.

**Fix.** The search first excludes full nodes. If it finds none, a full owner hands the idle session to its buddy, which has other partners. An owner also moves running turns off a full buddy that backs over twice an even share of its slots.

**Wrong guess.** We first blamed only the second dead end, and planned to make a node of the same rack the buddy. That would have weakened the protection of the session meanwhile.

**Second fix.** Each attempt causes one move, so a turn could still get 503 several times. Repeating it in the gateway would have multiplied the moves of a nearly full cluster. The [queue](queue.md) now repeats it, since [a full cell causes no moves](bug-refusals-write-etcd.md). With `--queue-timeout 0`, the refusals remain.

**Cost.** A refusal can copy the session's context where it used to select the standby.

**Tests.** `TestNextTurnsAreAdmittedAfterRollingRestart`, `TestFirstAttemptIsAdmittedAfterRollingRestart` and `TestPlanMove`.
