# A lossy rack can keep a session (open)

**Found by** seed 10 of `TestLossyRackKeepsNoSession`, after the [fix for slow links](bug-slow-gateway-link.md) had shifted its run. The bug is older: 3 of 800 seeds failed before that fix, and 6 after it.

**How it shows.** Half of the packets on one rack's uplink are retransmitted, and a stream pauses for over 3 s.

**Cause,** in seed 10. The owner in that rack answers now and then, which ends its buddy's suspicion. The owner meanwhile [waits 1 s](lossy-links.md) before it replaces that buddy by its rack's other node, but that time ran from its own first suspicion. Its swap came 35 ms before the buddy's, and left both members behind the lossy uplink.

**Not fixed.** A longer wait only makes the race rarer. Waiting until the buddy has been silent for 5 s would stop both sides of a cluster with two racks, each of which sees half of its peers as lossy. Neither was built.

**Test.** `TestLossyRackKeepsPauses`, expected to fail. Later changes shifted seed 10, so it has the four of 800 seeds that now pause. Their causes were not traced.
