# Each refused turn of a full cluster wrote to etcd

**Found by** an independent model-run check of the core.

**How it showed.** All slots were in use, and 50 idle sessions repeated their next turn after each 503. 500 refusals started 500 epochs, in which owner and buddy exchanged their roles. No session was lost or paused.

**Cause.** A full owner whose partners are full hands the session to its buddy, because [that node has other partners](bug-refusals-after-rolling-restart.md). The next epoch does not know that this has been tried.

**Fix.** The gateway knows the load of all its nodes, which the owner does not. It marks a next turn if none has room, and the owner then refuses it without a move. A turn in the [queue](queue.md) moves only if a node has several free slots.

**Test.** `TestRefusedTurnsStartFewEpochs`. Without the fix, ten refusals start ten epochs.

**Why no backoff was built.** To halve the writes of a client that retries every second, a node would have to keep a session for several seconds after it has come back. In a cluster of two racks, a slot that becomes free on that node's rack is reachable only through the handover. The turn would then get 503 although a node has room, which is worse than one write in the background queue.
