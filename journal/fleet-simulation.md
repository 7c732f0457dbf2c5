# Simulating the fleet

> **Replaced** by [one-simulator.md](one-simulator.md). The simulator described here was removed.

Does a failure among 2,000 nodes and 300,000 long sessions stay local, and is it repaired in 15 s? `internal/testtools/sim/fleet` runs the production state machines of every node and gateway. All figures are simulated, one run each, unless marked as computed. Those before "At scatter width 96" date from a width of 64, and from replication paced at 91% of its budget.

    GOMEMLIMIT=54GiB go run ./internal/testtools/sim/fleet crash    # 3 minutes on 10 cores

## What was scaled

- Contexts count as 410 MB against memory and link, but blocks have no bytes and the engine takes no time.
- One simulated token stands for 16, so a block is 1 MiB and a stream makes 2.5 tokens a second. The run still needs about 50 GiB. Logs are a sixteenth of their size, and frames are mostly pings.
- A pause runs from the fault to the first token of the new epoch. Add up to 25 ms for the gap that a client would see.
- Time moves in steps of 1 ms, which is also the network delay. The directory answers 100 requests every 5 ms and never fails.
- The prompts' blocks are handed to the buddies directly, which saves ten simulated minutes.

It does not share the seeded simulator's event loop: a simulated second of 200 nodes costs 5 s of CPU, half of it in the nodes' ticks, so members have to run in parallel.

**Coarse blocks lengthen repair.** One step's blocks are 8% or more of a second's budget instead of 0.5%, and the pacer leaves room for that burst.

## 2,000 nodes, 50 racks, 100 gateways

All 300,000 sessions were admitted. A node owned 145 to 155 and had 105 to 157 peers, median 131. At 200 nodes the median was also 131, and the frames a second were the same within 2%.

| Fault | Link | Sessions hit | Failovers | Lost | Longest pause | Full protection | Most inherited by one node |
|---|---|---|---|---|---|---|---|
| One crash | 10 Gbit/s | 302 | 302 | 0 | 42 ms | 24 s | 3 |
| A rack of 40 loses power | 100 Gbit/s | 11,966 | 11,966 | 0 | 1.66 s | 9.1 s | 16 |
| 20 crashes within 5 s | 100 Gbit/s | 6,135 | 6,135 | 0 | 43 ms | 3 s after the burst | 11 |
| A rack is drained and restarted | 100 Gbit/s | 0 | 0 | 0 | not measured | never lost; drained in 8.4 s | 16 |

No failure caused another, no node ran more than 176 of its 192 streams, and none used more than 94% of its budget in any second. The last three rows ran in turn on one fleet, and at 100 Gbit/s because the slower repair took too long to simulate. Only one rack of a rolling restart was run.

- The rack's pause misses the goal of 1.5 s. Each failover reads and then swaps, and 24,000 requests take the modelled directory 1.2 s (computed).
- In the burst of crashes, 17 rebuilds were needed because a second node died during repair. The pause leaves them out; each would add up to 10 s.

## Getting a node's repair toward 15 s

The bound is one survivor's share: 150 sessions over 64 partners is 3 at most, and 3 × 410 MB in what the budget leaves takes 14 s (computed).

| Change | Nodes | Repair |
|---|---|---|
| As first written | 200 | 74 s |
| Break ties at random in a repair, not by free memory, which every survivor ranks alike | 200 | one node still got 12 copies |
| An owner moves a copy that has barely begun away from a buddy with a long backlog | 200; 2,000 | 21 s; 22 s |
| A partner's backlog no longer outweighs an even spread: at most 3 sessions a pair, not 6. At the same time, the pacer left more room for bursts | 200 | 23 s |
| A smaller estimate of bursts; backlog limit 8 s, not 10 s | 2,000 | 24 s |
| The same code with 256 KiB blocks (`-token-scale 4`) | 200 | **14.6 s** |

So at width 64 the goal is met only with the finer blocks, which do not fit in memory at 2,000 nodes, and without margin: the pace of 88% adds 0.6 s (computed). A scatter width of 80 would leave 2 sessions a partner, or about 10 s (computed).

The 24 s is probably too high. In that run the simulation gave prompts their lengths in the same rotation as partners, so a buddy got its live blocks in bursts. Shuffling the lengths took a run at width 16 from 24.6 s to 10.8 s, and its busiest second from 144% of the budget to 94%. The run at 2,000 nodes was not repeated to its end.

## At scatter width 96

The default is now 96 ([scatter-width.md](scatter-width.md)). These runs are paced at 88%, with 100,000 tokens at 10 Gbit/s. None lost a session, and none had a failover without a fault.

| Fault | Nodes; racks | Sessions hit | Longest pause | Full protection | Most inherited |
|---|---|---|---|---|---|
| Four crashes in turn | 2,000; 50 | 290 to 311 | 42 ms | **13.0 to 13.5 s** | 2 |
| A crash, 130 streams a node, `-token-scale 1` | 16; 8 | 258 | 37 ms | 95.5 s | 10 |
| A rack loses power | 200; 50 | 1,200 | 312 ms | 77.5 s | 8 |

**16 nodes.** An even split over 15 survivors takes 70 s in what the streams leave of the whole budget, and 81 s of the paced 88% (computed). The run took 1.37 and 1.17 times that, so it meets the goal of 1.25 only against the paced rate.

Three earlier runs took 247 to 260 s. The simulation had preloaded blocks before all prompts were prefilled, so almost half of the sessions still copied their input during the repair. Two guesses that blamed slow creation were wrong. The output now counts delivered events, which shows such stalls.

**A rack's repair takes 3 times its bound** of 25 s (computed). It made 46,386 directory requests where the failovers need 2,400. Every node was over the backlog limit, so copies kept moving and lost their progress. [rebalancing.md](rebalancing.md) has the fix.

### Rolling restart

32 nodes in 8 racks, 150 streams a node, 14,000 tokens, 100 Gbit/s: far smaller than the fleet, to keep the run short. No session failed over, was lost or left full protection. Pauses of planned moves are not measured.

| | Before | 1 s between racks | 30 s between racks |
|---|---|---|---|
| Duration | | 141 s | 314 s |
| Peers, median | 29 | 33 | 29 |
| Owned at the end: least, median, most | 148, 150, 152 | 7, 185, 189 | 121, 158, 170 |
| Inheritable from one rack at the end: median, most | 37, 39 | 90, 166 | 31, 51 |
| Most running turns on one node, of 192 slots | 152 | 204 | 202 |

Drains may use the capacity reserved for failures. Without time to rebalance between racks, a rack's loss would overcommit its heirs. Either way some node had more turns than slots for a while, which slows its streams by up to 6% (computed).

### What the seeded simulator added

- **A planned move sealed its session before its read answered**, so a drain paused healthy streams while the directory was unreachable. It now reads first. The read after the seal stays, because an unanswered swap cannot be abandoned (rule 4). Log-first handovers still seal at once.
- **Logs of up to a tenth of a second's budget for each turn** now exercise `Offer` and `Grant`. Two excesses were fixed: a clock 2% fast let two logs share a second (110% of the budget), and a turn's copy to a learner was not counted (100.5%).
- **Two excesses remain, and the seeds exclude them.** Frames relayed for a gateway are not paced (104%). On a link of 0.05 Gbit/s, 3 of 12,000 seeds reached up to 102%, probably because streams started just after a large log. Making logs leave room for bursts of blocks did not help.

## The whole fleet at 10 Gbit/s

These runs follow the changes in [rebalancing.md](rebalancing.md), which defines the bounds.

    GOMEMLIMIT=28GiB go run ./internal/testtools/sim/fleet -token-scale 32 -time-scale 4 crash rack clustered    # 12 minutes on 4 cores

`-time-scale 4` runs the link and the streams four times faster against the protocol's timers, and multiplies the result. Pauses are not multiplied, but they count fourfold in the time to full protection: 5 s too much for the rack.

| 2,000 nodes, 300,000 sessions | Hit | Lost | Pause | Most inherited; most running | Full protection | Holder bound; even bound |
|---|---|---|---|---|---|---|
| Crash | 281 | 0 | 35 ms | 2; 156 | 11.6 s | 8.7 s; 4.3 s |
| Rack of 40 | 12,015 | 0 | 1.65 s | 9; 161 | 60.8 s | 48.7 s; 30.6 s |
| 20 crashes within 5 s | 6,217 | 0, with 27 rebuilds | 43 ms | 8; 165 | 59.4 s | 50.4 s; 18.0 s |
| 20 nodes at the same instant (`simultaneous`) | 6,126 | 28 | 770 ms | 11; 167 | 86 s | 70.4 s; 18.5 s |
| A rack is drained (`restart-rack`) | 0 | 0 | | 10; 172 | never lost; drained in 71 s | |

The last two rows are from a run a few commits earlier, after the first three faults. No failure caused another, and no node exceeded 94% of its budget in four seconds. Without `-time-scale`, two crashes took 12.9 and 13.5 s. A crash's ratio of 1.33 to 1.55 includes the room left for coarse bursts. At least one pair of nodes shares 3 sessions; its loss would take about 17 s (computed).

### Rolling restart without pauses

All 50 racks at full size are more than an hour of simulated time, so contexts are 16 times smaller here, and the streams' share is taken off the link. Multiply times by 16.

    go run ./internal/testtools/sim/fleet -nodes 200 -context 6400 -token-rate 2.5 -link-gbps 8 -token-scale 8 -restart-interval 500ms restart-fleet

| | 200 nodes, all 50 racks | 2,000 nodes, stopped after 10 racks, a few commits earlier |
|---|---|---|
| Duration | 392 s | 66 s |
| Most owned; most backed after a rack | 186; 283 | 185; 233 |
| Least headroom after a rack | 0 | 0 |

At 200 nodes no session failed over, was lost or left full protection, no node ran more than its 192 slots, and none exceeded 94% of its budget. The reserve holds, but the spread does not: at the end one pair shared 7 sessions, not 4, and the busiest survivor of the median rack 14, not 8. Repairs take that much longer until sessions end or move, and the busiest node needs about half as much memory again.

### Making it faster

A simulated second of 200 nodes cost 5.7 s of CPU, nearly all of it cache misses.

| Change | Result |
|---|---|
| Huge pages for the heap | 4.5 s; setup 10 s instead of 25 s |
| Search for moves only every 100 ms unless a drain or repair is running | From about 10% of the profile to 2%, also in real nodes' ticks |
| Packets exchanged between shards without locks | Within the noise |
| Several short loops over the replicas in the tick, so that misses overlap | 4.6 s to 4.5 s; not kept |
| `-time-scale 4 -token-scale 32` | A quarter of the ticks; 27 GiB instead of 45 |

The tick is still 45% of the time. Skipping steady replicas would need every change of state to wake them. A complete rolling restart of 2,000 nodes would take more than an hour on 8 cores. Contexts 64 times smaller did not help: copies then progress too far before they can be moved from a busy receiver.

## What breaks first at 10,000 nodes (computed)

1. **The directory, at a rack's loss.** With racks of 40 it is already the bottleneck. With 50 racks of 200, 120,000 requests pause streams for 6 s. Sharing one read among a node's failovers would halve that; beyond it, the fleet needs cells.
2. **Membership.** Every member receives every change and ranks all nodes again, so a rolling restart costs each one 20,000 sorts of 10,000 names, and etcd 200 million watch events.
3. **The sweep for lost sessions** scans every record after each node's departure, from one gateway.

A node's peers, frames and repair share do not depend on the size of the fleet.

## An attempt on the slow rack repair

We first limited the moving of copies to the first 3 s of a repair. A crash at 200 nodes then took 21.9 s to repair, and the rack runs with and without the limit had not finished after 100 s, when we stopped them. With no gain shown, the change was not kept.
