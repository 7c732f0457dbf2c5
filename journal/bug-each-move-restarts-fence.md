# Each move restarted the wait for a crashed gateway

**Found by** the simulator, in seed 810013275, together with [endless moves](bug-single-turn-moves-forever.md).

**How it showed.** A gateway that had read a session crashed, and the session's buddy was replaced several times. A stream on another gateway got no token for over 3 s.

**Cause.** An epoch releases no event until each gateway has confirmed it, or the leases have ended after 1.2 s. A crashed gateway confirms nothing, and every epoch started that time again.

**Fix.** If an owner stays the owner in the next epoch, and was still waiting, it keeps its deadline. The epoch in between has released no event, so no lease for one exists.

**Cost.** None.

**What remains.** A new owner starts the time again, because it does not know what its predecessor has released.

**Test.** `TestRepeatedMovesShareFence`.

## A gateway that had exited stayed attached

**Found by** the upgrade test, which restarts a gateway and then drains a node about every second. Streams paused for 3.1 to 4.4 s (measured, in both runs before the fix).

**Wrong guess.** We first suspected that the other gateway had missed a `Fence`. A dump of its routes showed that it was attached to the right owner throughout.

**Cause.** One timer detached all gateways, and each turn's end restarted it. So a session with short turns named a gateway that had exited for ever. A node that started after that exit knows no address for it, gets no refusal, and waits 1.2 s as the owner. A drain within that time passed the wait on.

**Fix.** Each gateway has its own timer. One whose process has ended is detached at once, unless it is the last, whose refusal still cancels an unread turn. 60 such drains with 10 restarts of the gateway then had no pause over 3 s (measured once).

**Test.** `testdata/departed_gateway` of the package `delivery`.
