# The fleet at the full rate

[performance.md](../docs/performance.md#separate-machines) has the method of these runs. Each figure is from one run on
virtual machines whose steal differed between runs, so no difference can be assigned to one change alone.

## Questions and answers

One machine of 32 cores carries about 100 nodes at 150 streams and 40 tokens/s, with one scheduler and one clock. Each
question was written down before its run, and each size ran only after the one before had passed. A run passes without a
wrong token, a lost session or a pause of 3 s. **No run met all timing goals.**

| Run | Question | Answer | Core-hours |
|---|---|---|---|
| Cell | Do sessions leave healthy nodes when hosts stall independently? | Yes. Passed. | 46 |
| Zone 1 | Does one etcd take the swaps of a sixth of the nodes? | Failed: 10.4 s. One of 16 generator hosts never started. | 88 |
| Zone 2 | Do even followers and batched TLS input end the suspicions at 600 ms? | Nearly: 364 fell to 13 in the sampled logs. Failed: 5.7 s. | 80 |
| Zone 3 | Do larger rounds keep a frozen rack with the leader under 3 s? | Passed, with 2.9 s. | 67 |
| Three cells, 372 cores | Do the hosts of a fleet on 2,048 cores carry their load? | No | 57 |
| Three cells, 680 cores | Do forwarders and chat pass six faults at the full rate? | Passed | 137 |
| Fleet | Does anything grow with 16 cells? | Not run | |

Goals are in parentheses, and bold figures miss them.

| | `cell` | `zone`, failed | `zone`, failed | `zone` | `three-cells` |
|---|---|---|---|---|---|
| Commit | 65b1c135 | 0ce36fbb | 91765145 | 3b10eb42 with e18c46d3 | The same |
| Nodes; streams | 126; 18,900 | 240; 33,750 | 240; 36,000 | 240; 36,000 | 375; 56,250 |
| Longest gap without a fault, ms | 348 | 1,265 | 326 | 1,090 | 734 |
| Longest pause, ms (3,000) | 1,397 | **10,449** | **5,659** | 2,886 | 2,789, in the ramp |
| Added by a crash, ms | **153** (50) | In the noise | **201** (50) | In the noise | In the noise |
| By a rack's crash | **1,049** (150) | **9,185** (700) | **1,826** (700) | 562 (700) | 74 (300) |
| By a frozen rack with etcd's leader | **683** (500) | **2,432** (1,500) | **5,333** (1,500) | **1,796** (1,500) | 233 (750) |
| Two copies of the last turn after those, s | **7 to 8** (1) | **9 to 89** (5) | 4 to **40** (5) | **14 to 87** (5) | 7 to **10.2** (10) |
| Sessions failed over from healthy nodes | 4,653 | 11,276 | 1,521 | 8,891 | 11,461 |
| From hosts that lost under 100 ms of CPU in a second (0) | **335** | **3,038** | **130** | **124** | **968** |
| First token in the ramp, p99, s (1) | 1.0 | **8.0** | **2.9** | **2.6** | **2.6** |

## Where the time goes

This is `three-cells`, the largest size that ran: 375 nodes, 56,250 streams and 1,875,000 idle sessions on 152 hosts. It
is 19% of the fleet. The three times are when half, 90% and all of the hosts concerned had finished. Limits are computed.

| Phase | Half; 90%; last | Limit | How the limit is counted | Why the last were last |
|---|---|---|---|---|
| Members ready, s | 1.3; 1.9; 3.3 | 0.6 | One election | Gateways, which wait for the list of cells (presumed) |
| Idle sessions created, s | 123; 134; 145 | 21 | 625,000 writes a cell, at etcd's measured mean of 34 µs | The last generator's host had 55% steal. |
| Ramp, s | 129; 132; 132 | 27 | 150 prompts a node, at the 5.5 a second of its link budget | No tail: the layout paces it to 125 s. |
| Crash: longest gap, ms | 326; 380; 403 | 35 | One step, four round trips and a write | As without a fault: 359; 441; 734 |
| Second crash, ms | 755; 1,437; 1,637 | 35 | The same | Not established |
| Rack, ms | 469; 654; 808 | 80 | That, and 1,350 swaps a cell | The last gateway's host had 42% steal. |
| Frozen rack with the leader, ms | 819; 928; 967 | 500 | That, 120 ms of silence and an election of 300 | All waited for the election. |
| Rack: two copies of running turns, s | 0.6; 4.2; 6.9 | 0.1 | The standby has the blocks | Probably turns whose standby was incomplete, at 88% of a link budget |
| Rack: three voters everywhere, s | 19; 33; 44 | 1.7 | 49,000 swaps a cell | The background queue yields to streams. |
| Rack's drain, s | 41; 70; 70 | 1.7 | 49,000 moves a cell | The same queue. Four of nine nodes took over 60 s, on all three hosts. |
| Verification and deletes, s | 14; 15; 15 | 1.4 | 41,000 deletes a cell | No tail |

| Single requests, ms | Median | p99 | Longest | Limit |
|---|---|---|---|---|
| Gap between tokens | 23 | 94 | 1,637 | 25 |
| First token of an idle session | 133 | 374 | 2,335 | 35 |
| First token in the ramp, two thirds of them after 100,000 tokens | 252 | 2,611 | 16,245 | 180, for the link budget |

These are the hosts' mean shares of their cores in percent, from the kernel's counters. The first two phases count only
while all generators were in them. The kernel's share is mostly sending and receiving.

| | User | Kernel | Steal | Disk | Idle |
|---|---|---|---|---|---|
| Idle sessions: coordinators | 23 | 27 | 6 | 4 | 40 |
| Idle sessions: nodes | 9 | 18 | 11 | 0 | 62 |
| Ramp: gateways and generators | 17 | 29 | 14 | 0 | 40 |
| Ramp: nodes | 15 | 23 | 11 | 0 | 51 |
| Streaming: coordinators | 8 | 16 | 12 | 3 | 61 |
| Streaming: gateways and generators | 17 | 34 | 10 | 0 | 39 |
| Streaming: nodes | 17 | 20 | 10 | 0 | 53 |
| 5 s after the rack's crash: nodes | 20 | 24 | 10 | 0 | 46 |

Streaming delivered 99.8% of 2,250,000 tokens a second, so idle cores waited for the engine's next step. A token waited
9.5 ms for its followers. It cost 119 µs on all hosts: 62 in the members (roofline: 18), 19 in the generators, and most of
the rest in the tunnels. The idle sessions mostly waited too: 2,304 clients at 133 ms each need 108 s. We did not measure
how much of that is etcd's rounds.

**What stands in the way** is packets. A node's host had 29,000 a second for three nodes, and its tunnels took 0.57 of its
1.5 busy cores. With eight nodes on five cores, hosts reached 81,000 packets, 70% busy and 15% steal at 78% of the
streams. Round trips grew to 0.1 to 1 s and first tokens to 13 s at p99. 94 requests got no byte for 30 s, **instead
of a refusal; that is open.** Running streams paused for at most 2.7 s. A timeout of our own ended that run in its ramp.

## What the runs found

**Uneven followers.** See [even-followers.md](even-followers.md).

**One frame a turn under TLS.** In Zone 1, the busiest nodes kept sending, but their echoes were over 450 ms old for
seconds, and 20 peers suspected them at 600 ms. They used half a core and reported no contention. A `tls.Conn` returns one
record for each read, so each frame took its own turn at the state machine. Once a round over 40 connections outlasts the
frames' interval, the sockets' backlogs grow, while the timer waits only one round. Our reading is from the code; the
sockets were not sampled in that run. A reader now takes all that has arrived, and 200 queued frames take a few calls
instead of 200. The batching had only been tested without TLS. **Wrong guess:** garbage collection. The process's CPU did not rise.

The pause of 10.4 s followed from it: a follower without the blocks took over from such a node, and rebuilt 100,000 tokens.

**Rounds of swaps.** In Zone 2, 21,000 swaps took 4 s after an election of about 1 s. The new leader got a third of its CPU.
**Wrong guesses:** that reads and repetitions had multiplied the load (20% in the simulator), and that etcd's applying was
the only limit. Hardly any write spent 500 ms inside etcd. They waited for the coordinator's next round, and clients stayed
because its reads answered within 250 ms.

`fleetbench -members 200 -records 25000 -rack-nodes 70 -silent -starved -scenarios frozen-leader` ran with the survivor's
share cut to a sixth, at idle priority on a busy machine. The variants alternated.

| 21,000 swaps | Runs | Median (range), ms |
|---|---|---|
| Rounds of 1,024 | 9 | 2,096 (1,493 to 2,888) |
| Three of them at once | 6 | 1,557 (1,282 to 2,137) |
| Rounds of 1,024; overdue swaps probe for a faster coordinator | 6 | 1,991 (1,648 to 2,468) |
| Rounds of 4,096 | 9 | 1,694 (1,201 to 2,113) |
| **Rounds of 4,096 with those probes** | 9 | 1,436 (1,155 to 1,953) |

The probes have a price. With 1,000 clients on eight shared cores and no starvation, 12,000 swaps took 1,816 to 3,523 ms,
against 1,886 to 2,871 before. Zone 3 does not prove the gain, because its coordinators had little steal during that fault.

## Failovers from healthy nodes

In Zone 3 and the passing three cells, 99 and 92% left hosts that had lost 100 ms or more of one processor in that second or the one
before. That explains less than it seems, because a third to a half of all hosts' seconds had as much. An idle watcher
rarely stalled for 100 ms, so the report's own count excuses almost none. The others were of two kinds:

- **One path.** Two nodes suspected each other after 201 to 250 ms, often two pairs of the same two hosts at once. That is
  one retransmission timeout of the tunnel. Commit 68382d8d addresses it, and the rebuild above. The last three runs had it.
- **One host's network.** Several peers confirmed 120 ms of silence, and the host then retransmitted, although its
  processors ran. We presume that its tunnel stalled. These are most of the 968 in `three-cells`.

In Cell, the rack's gaps of 1.2 and 1.4 s fell in the two seconds in which one host lost 78 and 84% of a processor. The
logs were sampled, and do not show those streams.

## The report's weaknesses

- Two copies count until the first second without any such turn, so later false failovers extend them. After Zone 3's rack,
  half of the hosts were done in 1.4 s and the last in 31 s, but the report says 87 s.
- One long gap before the first fault lowers every added time, in three runs below zero.
- It refuses a fault whose victim returns after the measurement. For `three-cells` we removed the returns of the four
  slowest drained nodes from the fault log, and the layout now measures for 30 s longer.
