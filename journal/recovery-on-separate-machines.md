# Recovery on one machine, a cell, a zone and the fleet

These runs measure the [voting standby](voting-standby.md), the [background queue](background-queue.md), the [adaptive timeout](one-adaptive-timeout.md) and [cells](cells.md) together. The layouts are those of `benchmarks/layout.sh`, and [measuring-recovery.md](measuring-recovery.md) defines the figures. Each row on separate machines is one run on virtual machines whose network shares their cores, so no difference between two rows can be assigned to one change.

## One machine

Dense ran three times at 558822b, alternating with 6a90e0b, with 63 faults in all. No session failed over from a healthy node. The table gives the median (worst) of the added ms.

| | Goal for the worst | 558822b | 6a90e0b |
|---|---|---|---|
| Crash | 25 | 14 (22) | 11 (24) |
| Crash of the process group | | 11 (23) | 18 (295) |
| Freeze | 130 | 115 (130) | 113 (132) |
| Rack | 40 | 20 (33) | 19 (21) |
| The successor's crash | | 13 (23) | 15 (18) |
| Drain | 10 | 15 (23) | 19 (26) |
| Longest gap after a return, ms | | 35 to 58 | 44 to 68 |
| First token in the ramp, s | 1 | 0.65 | 11.2 |
| Complete standbys, s | | 8.2 | 3.5 |
| CPU per token, µs | | 63 to 67 | 57 to 64 |

On loopback, the pauses were already near their rooflines, and did not change. The background queue's price is that standbys take over twice as long.

## Sixteen machines

| Added ms | Goal | 7f66105 | 871ca00 |
|---|---|---|---|
| Crash | 50 | 56 | 31 |
| Cutoff | 170 | 160 | 96 |
| Drain | 25 | 313 | 80 |
| Two crashes, 2 s apart | | 493 | 885 |
| Rack | | 386 | 189 |
| Failovers from healthy nodes | 0 | 108 | 75 |

In the first run, the long pauses came when returned nodes received moves that restored the others' reserve. In the second, no gap after a return exceeded 233 ms, against a baseline of 154 ms.

The second run shows a weakness that remains. One host lost 0.7 s a second to steal time before the first fault, which caused all 75 failovers, and its node gave its other sessions away. Two copies then took 8.5 s after the cutoff and 18.6 s after the two crashes, and 476 blocks were recomputed. In the two sessions that we traced, the standby appears to have been that emptied node, and was still incomplete 30 s after the previous fault. Our reading is that an empty node attracts both new standbys and moves, while its budget admits only four of these contexts a second. We have not tested that.

## A cell and a zone

| Added ms | Goal | Cell, 62a2fb3 | Goal | Zone, 21c1d57 | Zone, 8039afe |
|---|---|---|---|---|---|
| Crash | 50 | 59 | | | |
| Rack | 75 | 141 | 700 | About 33,000 | 1,651 |
| Frozen rack | 170 | 287 | | | |
| Rack and etcd's leader | 150 | 260 | | | |
| The same, frozen | 500 | 505 | 1,500 | | 1,797 |
| Two copies of running turns, s | 1 | 0.3 to 1.4 | 3 | | 21 to 27 |
| Failovers from healthy nodes | 0 | 174 | 0 | About 35,000 | 3,953 |
| First token in the ramp, s | 1 | 4.1 at most | 1 | 4.9 at p99 | 12.6 at p99 |
| Most sessions in a role, over the mean | 1.25 | 1.89 | | | 2.7 |

**Wrong guess: idle sessions' swaps caused the zone's collapse.** With them in the background queue, it still collapsed. [copy-congestion.md](copy-congestion.md) has the cause. The cell's run led to [no-moves-for-balance.md](no-moves-for-balance.md), and was not repeated afterwards.

## Several cells

**Agent** ran at 871ca00 on two cells of 12 nodes, a tenth of its layout, with 5,760 agents at 40 tokens/s and 15 turns a second for each node:

    FLEET_OVERRIDES="coordinator_cores=3 gateway_host_count=3 node_host_count=8 node_count=24 rack_count=8 start_rate=32"

The longest gaps were 195 ms for a crash, 764 ms for a host's cutoff, 332 ms for a rack and 118 ms for a rack's drain. The baseline was 324 ms, so added times say little. Prefill was 1.015 times the minimum. A later turn's first token took 44 ms beyond its prefill at the median, 387 ms at p99 and 6.5 s at most. Eight sessions failed over from healthy nodes, all when the cutoff ended.

**Three cells** (71ffed0; 213 nodes at 4 tokens/s) lost nothing. The longest gaps were 1.3 to 1.55 s, of which 250 ms is the normal interval. 3,319 sessions failed over from healthy nodes, beside a host with much steal time. A rack's drain took 53 s.

**The fleet failed.** At 2cd604e, 2,000 nodes in 16 cells created 10 million idle sessions, and collapsed in the ramp at about 240,000 of 300,000 streams, before any fault. 213,000 sessions failed over from healthy nodes. [copy-congestion.md](copy-congestion.md#overloaded-gateways) has our reading and the change.

The rehearsal should have warned us: it already had thousands of false failovers. It also kept the load of each host, but not the number of nodes to which each gateway connects, which is nine times as high in the fleet.
