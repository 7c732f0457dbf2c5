# A slow link to the gateway stopped an owner's streams

**Found by** an independent model-run check of the core. 6a90e0b has it too.

**How it showed.** With a one-way delay of 0.7 s between a gateway and one node, that node's streams got no token for 11 to 18 s. A full cut of the link cost 0.44 s. A throttled link gave gaps of up to 5.8 s.

**Cause.** Any direct frame, however late, showed that the direct path works. The node therefore did not answer through the gateway's relay, and the gateway rejected its events as older than the lease.

**Fix.** A member does not report a direct path to a peer that it suspects, or whose echo is older than the lease. Both ends then use the relay, and keep it while direct frames arrive 200 ms or more behind their relayed copies.

**Failed attempt.** Looking for a relay only after a suspicion left pauses of over 3 s in 3 of 630 simulated runs. At a round trip just below the lease, the node answers often enough not to be suspected, while most of its events are rejected. The search now also starts when the echo is too old. The longest pause in 720 runs, with delays of up to 0.3 to 3 s, is under 1.5 s.

**Cost.** The relay carries a copy of the frames for as long as the link is slow.

**Test.** `TestSlowGatewayLinkIsRelayed`.
