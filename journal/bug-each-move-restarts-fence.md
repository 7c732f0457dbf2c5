# Each move restarted the wait for a crashed gateway

**Found by** the simulator, in seed 810013275, together with [endless moves](bug-single-turn-moves-forever.md).

**How it showed.** A gateway that had read a session crashed, and the session's buddy was replaced several times. A stream on another gateway got no token for over 3 s.

**Cause.** An epoch releases no event until each gateway has confirmed it, or the leases have ended after 1.2 s. A crashed gateway confirms nothing, and every epoch started that time again.

**Fix.** If an owner stays the owner in the next epoch, and was still waiting, it keeps its deadline. The epoch in between has released no event, so no lease for one exists.

**Cost.** None.

**What remains.** A new owner starts the time again, because it does not know what its predecessor has released.

**Test.** `TestRepeatedMovesShareFence`.
