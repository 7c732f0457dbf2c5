# Before the run on 2,000 nodes

The [run on 1,140 nodes](fleet-with-real-logs.md) missed the goals for a rack, and [two simulations](one-simulator.md) had failed. Nothing here ran on separate machines.

## Two copies after 9.4 s: the report was wrong

It counted until the last failover of *any* node within 10 s. In both fleets, a few sessions (2 and 17) left a healthy node 9 s after the rack's crash. It now stops at the first second without a repair after the victims' failovers. The same raw data give, in seconds:

| | Reported | Corrected |
|---|---|---|
| 201 nodes, rack | 9.5 | 0.45 |
| 1,140 nodes, three frozen nodes | 4.4 | 0.6 |
| Rack | 9.4 | 3.7, with the three crashes 2 s later |
| Frozen rack with the leader | 11.6 | 5.6, with 177 false failovers after 3 s |
| Crashed rack with the leader | 5.6 | 5.6 |

In the last row, three of 11,786 sessions took the last 2 s. About 235 standbys were incomplete before that fault, because of rebalancing. We presume that those three had such standbys.

The report also exempted a victim for the whole run. That hid 262 false failovers, 234 of them from the frozen rack 7 to 10 s after it resumed. So there were 1,117, not 855. Several hosts had them repeatedly, while their watchers mostly saw stalls of only 20 to 50 ms. A watcher runs on one virtual processor, so it now also records each processor's stolen time, and TCP's retransmissions.

## Requests beside the swap

Simulated on 100 nodes with 150 sessions each in 50 racks, with etcd scaled to 1,000 requests a second and an election of 600 ms. Counts cover 2 s, or the whole recovery.

| | Sessions | Writes | Nodes' reads | Gateways' reads | Longest gap, ms |
|---|---|---|---|---|---|
| Rack, before | 537 | 1,008 | 475 | 162 | 780 |
| After | 537 | 764 | 232 | 0 | 568 |
| Power loss with the leader, before | 512 | 589 | 779 | 759 | 2,073 |
| After | 496 | 538 | 83 | 0 | 1,216 |

We did not time the three changes apart.

- **Rebalancing** started as soon as a node's own failovers were done, with a read and a swap for each move. We had not suspected it. In the real run, it was about a tenth of the burst's swaps. Optional moves now wait for 1.4 s after a partner's suspicion, and are most of what remains above.
- **The read after a silence** only shows that etcd answers, so a node's failovers share one. With real etcd, 1,000 clients and a frozen leader, that took the rack from 929, 850 and 1,080 ms to 915, 818 and 855.
- **A gateway** read each paused stream's record every 250 ms. While a buddy works, it now asks only that buddy for the first 1.4 s.

Candidates read only after 1.6 s, and no registration lapses.

## Real etcd

`GOGC=400 fleetbench -start-rate 20`, with **all clients and coordinators on 6 cores** of a busy machine. Each figure is the ms for 12,000 swaps. With `-members 1000 -records 50000`:

| Option | Scenario | Without | With | Verdict |
|---|---|---|---|---|
| Rounds of 1,024 operations, not 512 | Leader killed | 508, 574, 572 | 582, 604, 466 | |
| The same, with 20 ms added to each round | Leader killed | 569, 684, 629 | 532, 554, 463 | Kept. A single swap took about that long in the fleet. |
| Resume a broken watch 1 s later | Leader killed | 399 to 498 | 369 to 565 | Dropped |
| Election timeout of 200 ms, not 300 | Leader frozen | 733 to 813 | 512 to 681 | **Committed, and removed in 0022008** |

With `-members 2000 -records 300000`, where a coordinator gets about 1.3 cores:

| Version | Rack | Leader killed |
|---|---|---|
| Before | 488 to 752 | 824 to 1,368 in 8 runs |
| Election timeout of 200 ms | 561 to 890 | 1,061 to **4,256** in 8 runs, two with timeouts |
| **Final** | Not run | 922 to 1,908 in 13 runs |
| Final with rounds of 512 | | 814 to 1,447 in 5 runs |
| Final, and a watch resumes 1.5 s later | | 692 to 1,376 in 8 runs |

**The wrong guess** was that 200 ms is safe because the smaller benchmark and every test passed. Presumably the starved leader fails its quorum check, as in [etcd-burst.md](etcd-burst.md); `fleetbench` now counts elections, and saw one in each of 8 final runs. The final version is no faster than before in this table, and may be slower: the medians of its two series, 1,028 and 1,270, differ as much as those of the variants. With a frozen leader and 50,000 records, the version before took 933 to 1,166.

**Roofline.** Applying takes about 20 µs a swap, of which a third is the search in etcd's index. Smaller values would save little, so a rack needs 240 ms, and a silent leader 300 to 600 more.

| One write for many sessions, on paper | Why not |
|---|---|
| A key for each pair of members | A rack has 3,840 pairs, so it saves two thirds at most. The new buddy is in no record until its swap, so a second failure would lose committed tokens. |
| An owner whose buddy has crashed continues with the standby at once | That buddy's own takeover may still be in flight, with any candidate. |
| Several raft groups in each coordinator | It divides the apply, but also snapshots, leases and the create guard. |

## Unused connections

We did not time either change.

- In a fleet, a buddy is often outside a gateway's 60 preferred nodes, so its takeover began with a TLS handshake. A gateway now pings its calls' buddies. On Dense it has 79 peers in the median, and at most 103.
- A member never used its connections to the other coordinators. The fleet's tunnels delay the first packet after 30 s of silence, by up to seconds if many hosts start at once, as they did after the leader's crash. Each endpoint now gets a request every 10 to 20 s.

## Agent

**The failure at the last fault** was the check's. At 7edd510 it repeats: the turn added 35,464 tokens, whose prefill takes 3.5 s. An accepted turn's first token now gets 3 s plus the prefill of its new input alone, so a lost cache still fails.

**Affinity.** A gateway counted an unknown load as 0. Counting it as the mean cannot suffice, because 100 gateways select the same holder at once. The create now carries the limit, and the holder refuses beyond it, before it renders the input. That can cost two more transmissions of the request. With 64 KiB blocks and all agents cold, the longest first token fell from 31.1 to 16.5 s on 400 nodes, and from 45 to 18.3 s on 2,000. The link carries 27,000 tokens a second, and load still counts turns, not their input.

The other timing exposed a handover that took a buddy's takeover reserve without any fault, to save a rebuild after an eviction. Before a turn's first token, it no longer may.

## Simulated fleets

    go test ./internal/testtools/sim -run TestFleet -v -timeout 0 -fleet-racks 50 FLAGS

| Run | FLAGS | Minutes; GiB |
|---|---|---|
| A | `-fleet dense -fleet-nodes 2000 -fleet-sessions 0 -fleet-stalled 150 -fleet-full-size 100 -fleet-faults rack`, with `GOMEMLIMIT=44GiB`; and with 200, `leader` and 46GiB | 12; 46 and 52 |
| B | `-fleet dense -fleet-nodes 300 -fleet-sessions 0 -fleet-stalled 150 -fleet-full-size 100000 -fleet-faults crash,cutoff,rack` | 6; 30 |
| C | `-fleet agent -fleet-nodes 2000 -fleet-sessions 1 -fleet-stalled 0` | 3; 19 |
| D | C with `-fleet-block-size 65536` | 10; 22 |

**Not all 300,000 logs are full-size.** They would take 430 GB, in buffers that the nodes own. Discarding their zero pages would fit, but we estimate over an hour for the copying. Instead, every session with *any* copy on a victim streams and has a log of 450 KB: 17,189 and 18,183 in A. Most of those logs are padding, without blocks. In B all have 100,000 real tokens, and a node loses the same share of its 96 partners as in A. No message carries the other logs, unless a session is rebalanced. In A's run with the leader, an eighth of the victims' sessions had moved away before the fault.

Cells are the longest gap and the time to two copies, in ms, from one run at 41b4562 (A's leader at 448e3c3). Without a fault the gap is 33 or 34.

| Run | Crash | Second crash | Cutoff | Rack | Rack with the leader |
|---|---|---|---|---|---|
| A, before | | | | 788, 770 | 2,895, 2,880 |
| A | | | | 656, 630 | 1,027, 1,005 |
| B | 51, 25 | 56, 35 | 151, 140 | 129, 105 | |
| C | 34, 15 | 34, 165 | 149, 135 | 45, 280 | 449, 1,520 |
| D | 36, 15 | 34, 10 | 138, 120 | 41, 360 | 447, 3,460 |

**The election took 400 ms in these runs,** and 600 before and now, so add 200 ms to the last column. A's rack had 12,313 swaps, against 10,798 before. At the assumed 20,000 requests a second, they alone take 616 ms. So both goals for a rack are still missed in this model.

## 10,000 nodes

[The list](one-simulator.md#what-10000-nodes-need) still holds, with two changes. etcd has since handled [7,000 to 15,100 creates a second](etcd-rack-burst.md) on one machine, so Agent's 2,700 fit one cell, and 13,500 do not with any margin. A gateway's peers on Dense include the buddies, which are bounded by its window plus the scatter width at any size.

## Rehearsal

`fleet.sh schedule` ran whole in 12 network namespaces on 3 cores, with 16 nodes and 320 streams of 100,000 tokens, and the election timeout of 200 ms. Every token was right, with no false failover or lost registration. The crash added 70 ms, the cutoff 175, the rack 128, and the rack with the leader 134 crashed and 349 frozen. Two copies took at most 635 ms.

The column "standbys" of a merged report is useless in a large fleet, where some standby is always being rebalanced.
