# The turns of a live gateway were cancelled

**Found by** independent model-run checks of the core and of the clients. No release had it.

**How it showed.** A link that reset connections for 0.3 s ended all chat streams of one node with `session_deleted`. After a gateway's pause of 7 s, its requests got 404 and were billed.

**Cause.** To stop billing after a gateway's crash, an owner cancelled unstored turns at the first refused connection, or after 5 s of silence. It also erased them at once, so a gateway that returned never saw their last events.

**Fix.** Such a turn is suspended, which already stops its bill. A silent gateway gets `--abandon-timeout` to return, and one that refuses connections gets 2 s to find a relay. The cancelled turn stays readable until `--abandon-timeout` after its reader was lost.

**Failed attempts.** 5 s for both cases kept a crashed gateway's quota too long, and still failed the paused gateway's requests. The whole timeout for every turn without a reader stalled a simulated rollout of weights, so a turn whose client has left gets 5 s. Counting the time until the erasure from the cancellation kept a dead gateway's turns for two timeouts, which `TestOverlappingFaults` found.

**Cost.** A crashed gateway's turns count against `streams` for 2 s, and those of a gateway that lost power for `--abandon-timeout`. If all links of a gateway refuse connections for over 2 s, its unstored turns end with a retryable error.

A gateway that returned after the erasure [still answered 404](bug-expired-turn-reported-as-deleted.md).

**Tests.** `TestRefusingGatewayKeepsItsTurn`, `TestPausedGatewayHasAbandonTimeout`, `TestLostGatewayHasOneAbandonTimeout` and `TestReturningGatewayReadsCancelledTurn` in the simulator.
