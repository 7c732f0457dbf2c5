# Restoring the reserve, and evening out repair

> **Partly replaced** by [core-redesign.md](core-redesign.md), which changed the choice of partners and how copies are requested. The simulator used here was replaced too: see [one-simulator.md](one-simulator.md).
>
> Also by [no-moves-for-balance.md](no-moves-for-balance.md): an uneven load alone moves no session.

## Problem

After repeated rack faults, streams were back at 40 tokens a second only after 6 to 12 s. A simulated rack's repair took 73 s and 46,050 directory requests, where its failovers need 2,400. Figures are simulated, one run each, unless marked as measured.

## Slow streams

    go run ./internal/testtools/sim/fleet -nodes 16 -racks 8 -context 700 -token-scale 1 -restart-interval 2s rack return rack return rack return rack

The simulation confirmed the guess. Three seconds after a rack's return, its nodes owned as few as 10 sessions and 12 others had no reserve. The next fault left heirs with 195 to 212 turns on 192 slots. A node gave away one session every 200 ms, and only to a partner that was receiving nothing, which during a repair is none.

Now an heir hands its excess to buddies with free slots in the same tick. Nodes also report whether they lack their reserve for the receiver's rack, and the owners move buddies at the pace that the target can receive.

| Second, third and fourth rack fault | Before | After |
|---|---|---|
| Time with a node above its slots | 17.7, 25.9, 23.5 s | 0, 0, 1.2 s |
| Full protection | 17.9, 26.5, 23.7 s | 3.9, 3.7, 7.1 s |

The last 1.2 s is the copy: no simulated session ends, and two empty nodes must own 96 sessions of 7 MB.

Measured with `tandem bench --nodes 16 --racks 8 --streams 2400 --max-tokens 1200 --fault kill,rack-kill,rack-pause --faults 6`, three alternating runs on a quiet machine of 32 cores:

| 12 rack faults | Before | After |
|---|---|---|
| Back at the token rate | 6.0 to 6.8 s after 3, at most 0.33 s after the others | At most 0.29 s |
| Full protection, median (worst) | 2.8 (4.5) s | 2.1 (2.7) s |
| CPU per token during the faults | 57, 58, 78 µs | 68, 70, 73 µs |

The moves cost CPU, and the runs were shorter, so faults are a larger part of them. On a busy machine the generator's own stalls of 100 ms hid the difference.

## Slow repair

A session is indivisible, because only its surviving member has the blocks. So the **holder bound** is the busiest survivor's bytes, divided by the budget less 4.4% of packet headers and less its streams' blocks. The **even bound** assumes that every survivor had the same number of sessions, rounded up. The pacer's 88% alone costs a factor of 1.13.

| Finding | Change | Result |
|---|---|---|
| At 16 nodes, 95 s was 1.12 times the holder bound: one survivor had 20 sessions. Scheduling was not the problem. | Count both directions of a pair when placing | 19 sessions, 91 s |
| After a rack, every receiver was above the fixed limit of 8 s, so copies kept moving and restarting | Move only from above the partners' mean, with a probability that removes half of the excess; send the log before sealing | 200 nodes: 73 s to 52 s; 46,050 requests to 3,114 |
| At 600 nodes, some node shared 14 sessions with the median rack, where the mean is 6.1 | Partners from each rack in proportion to its size, and a cost for what either node shares with the other's rack | 14 with the first alone; 10 at weight 1, 9 at weight 3. A fourth-power cost also gave 9. |
| One node received 36 of a drain's 1,200 copies | Move learners by the same rule | 13 s to 2.8 s |
| A restarted node took sessions to own but none to back, and its former owners stayed its buddies | It takes both, and a buddy that is no partner is replaced | At 60 nodes, the largest pair has 14 sessions again, not 17 |
| A rolling restart reached 122% of the budget: dozens of new sources each had one block of 512 KiB requested on top of a full second | Requests beyond the window count the last second | A run of 48 nodes: 103% to 94% |

**Wrong guesses.** A repair sent 190 copies to each empty node. We lowered the rack cost, doubled the assumed number of other choosers and removed the cost for lacking a slot; the moves needed to undo it only fell from 335 to 233. The backlog was in stored blocks but divided by reserved ones, 30 times more in that run. With that fixed, 150 remained.

Measured with `tandem bench --nodes 16 --racks 8 --streams 480 --prompt-tokens 25000 --instant-prompts --max-tokens 6000 --stagger 0 --block-size 8192 --link-gbps 1.25 --memory 1500M --fault rack-kill,kill --faults 2`, as above:

| Full protection | Before | After | Times the holder bound |
|---|---|---|---|
| Rack | 10.6, 10.7, 10.6 s | 10.6, 9.7, 10.6 s | 1.16, 1.17, 1.16 |
| A crash just after that rack's return | 9.7, 8.5, 11.3 s | 7.6, 7.2, 7.7 s | 1.16, **1.27**, **1.36** |

We did not find why two of the crashes miss 1.25. With all processes on 4 busy cores the ratios were 1.20 and 1.29, and 1.33 and 1.40 at half of that block size.

## A starved node looks underloaded

A node that keeps pausing loses its sessions, and so looks like a new node. `TestFalseSuspicion/cpu_starvation` failed once because a rebalance gave it a session back 2 s after its second suspicion; together with an unrelated stall that made 8 epochs, where 7 are allowed. A node with repeated false suspicions now gets no optional move for 30 s.

## What remains

- At 2,000 nodes the busiest survivor of a rack has 10 to 13 sessions, against 7 in an even spread. The number of nodes in one rack that choose a given node is still random. Matching nodes by their index in the rack would fix it, but one loss would then change all partners of half a rack.
- In a rolling restart without pauses, the spread gets worse faster than moves restore it; see [fleet-simulation.md](fleet-simulation.md).
