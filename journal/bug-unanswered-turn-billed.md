# A turn whose reply was never sent ran and was billed

**Found by** a rerun of the load checker, with a buddy and two coordinators stopped for 2.5 s.

**How it showed.** One of 12,238 requests was billed in two sessions.

**Cause** (inferred from the source, and reproduced in the simulator). A sealed owner drops its queued replies, and the gateway then refuses the request or runs it in a new session. After a second without a reader, the owner still assumed that the gateway had told its client and failed, and ran the turn.

**Fix.** An owner that has never released a reply for the turn treats it as declined. A repetition or a read still starts it. A gateway also remembers for 2 minutes the requests that it has passed on to another session, and names them when it confirms a new epoch. The successor then cancels such a turn without billing it.

**Cost.** Until `--abandon-timeout`, the waiting turn holds a slot and counts against `streams`.

**What remains.** For a request that got 503, a successor does not know whether its predecessor released the reply. It must run the turn, because a client may be polling for it as a background response. `TestSuccessorDoesNotBillUnansweredTurn` shows that, as an expected failure.

**Tests.** `TestUnansweredTurnIsNotBilled` and `TestSuccessorDropsAbandonedContinuation` in the simulator.
