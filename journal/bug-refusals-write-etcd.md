# Each refused turn of a full cluster writes to etcd

**Found by** an independent model-run check of the core. It is open.

**How it shows.** All slots are in use, and 50 idle sessions repeat their next turn after each 503. 500 refusals start 500 epochs, in which owner and buddy exchange their roles. No session was lost or paused.

**Cause.** A full owner whose partners are full hands the session to its buddy, because [that node has other partners](bug-refusals-after-rolling-restart.md). The next epoch does not know that this has been tried.

**No fix has been tried.** Omitting the handover where both nodes have the same partners would help only clusters with one node in each rack. A backoff that outlasts the epoch would help all, but must not delay the moves that spread sessions after a rolling restart.

**Test.** `TestRefusedTurnsStartFewEpochs`, which is expected to fail.

**Why the backoff was not built.** To halve the writes of a client that retries every second, a node would have to keep a session for several seconds after it has come back. In a cluster of two racks, a slot that becomes free on that node's rack is reachable only through the handover. The turn would then get 503 although a node has room, which is worse than one write in the background queue.
