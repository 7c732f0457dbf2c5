# A lossy rack can keep a session

**Found by** seed 10 of `TestLossyRackKeepsNoSession`, after the [fix for slow links](bug-slow-gateway-link.md) had shifted its run. The bug is older: 3 of 800 seeds failed before that fix, and 6 after it.

**How it shows.** Half of the packets on one rack's uplink are retransmitted, and a stream ends with `session_unavailable` after 8 to 15 s. The test first showed only a pause of 3 s, because that ended its simulation.

**Cause,** in seed 10. The owner in that rack answers now and then, which ends its buddy's suspicion. The owner meanwhile [waits 1 s](lossy-links.md) before it replaces that buddy by its rack's other node, but that time ran from its own first suspicion. Its swap came 35 ms before the buddy's, and left both members behind the lossy uplink.

Seeds 155 and 412 had the same cause. Afterwards no change can leave the rack, because its prepare would have to cross the uplink.

**Rejected.** A longer wait only makes the race rarer. Waiting until the buddy has been silent for 5 s would stop both sides of a cluster with two racks, each of which sees half of its peers as lossy.

**Fix.** The gateway breaks that symmetry. A failover that would leave all members on one rack, and remove a running one outside it, first needs an echo from the session's gateway over a path without loss. A node that has seen no loss waits a second at most, because the gateway may have failed with the other rack.

| Simulated seeds in which a stream ends or pauses for over 3 s | Three racks | Two racks |
|---|---|---|
| Two voters | 6 of 1,200 | not run |
| Three voters | 4 of 1,200 | 300 of 300 |
| The gateway's echo, required only after loss on many paths | 0 of 1,500 | about a fifth |
| Always required | 0 of 2,000 | 2 of 400 |
| The echo counts only once the path has been sampled (kept) | 0 of 300 | 0 of 300 |

With two racks, the first failovers come 120 ms into the fault, before any path counts as lossy. In the last two seeds, we infer that a lucky echo arrived between two samples.

The last row has unused seeds. A further sweep of up to 1,900, which a time limit cut short, ended no stream. One of its seeds, with two racks, paused for 3.07 s, and `TestLossyRackKeepsPauses` expects that. Apart from the two figures of 1,200, the sweeps cover the first 6 s of the fault, and fail if the rack still owns a session then.

**Cost.** Such a failover from a silent node takes 100 to 200 ms longer (computed). It occurs with two racks, or after an earlier fault. A crash is not affected.

**Limit.** The simulator reports a path's loss exactly, whereas a kernel counts the retransmissions of a few pings.

**Tests.** `TestLossyRackAwaitsSlowerMembers` forces the race, and `TestLossyRackKeepsNoSession` now includes two racks.
