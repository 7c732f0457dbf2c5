# What was left of a crash's pause

> **Partly replaced** by [background-queue.md](background-queue.md): a queue, not a fixed delay, decides when a new standby is selected.

Continues [copies-and-pauses.md](copies-and-pauses.md).

## Problem

On Dense, a crash paused streams for 64 ms in the median, and an undisturbed cluster for 35. Prepare and
swap explained about 12 ms of the difference.

## First guess: work for each block

We profiled all processes for the 80 ms around three crashes, on 8 nodes and 8 cores. Of 207 ms under the
nodes' locks, 94 went into cache misses on the 6,250 entries of each context: 45 to pin them on the new
buddy, 38 to start the sequence, and 11 to find the first absent block again.

The index now keeps consecutive blocks in arrays, and counts only where each context ends. Pinning is
constant, a sequence copies one array of handles, and references are added under one lock. The time under
the locks fell to 104 ms, in a window of 50 ms. A turn at 1,000,000 tokens fell from 9.0 to 2.6 ms.

**The pause did not get shorter.** It got longer.

## The cause: all logs arrive together

Every session selected its next standby 250 ms after its
failover, and logs take turns on the link. So a node's logs were all complete at the same moment, and it
decoded and hashed them in one run. The arrays made that worse, presumably because they are new memory
where the old entries were reused. We inferred this from the code, and the remedy confirmed it: each
search now waits a further 0 to 500 ms, by UID.

`tandem bench --workload dense --start-rate 300 --fault kill,drain`, in three alternating runs on 32
otherwise idle vCPUs. Cells are whole pauses in ms, on baselines of 32 to 40 ms. A star marks a fault
during which the host withheld CPUs, with a baseline of 47 to 127 ms.

| Code | Crash | Median | Drain | Median |
|---|---|---|---|---|
| Before | 71\*, 246\*, 110\*; 75, 62, 62; 47, 69, 52 | 62 | Not run | |
| Arrays | 59, 79, 75; 71, 84, 72; 64, 81, 79 | 75 | 69, 62; 73, 47; 62, 50 | 62 |
| **Arrays and spread searches** | 283\*, 61, 59; 47, 44, 47; 49, 47, 52 | 48 | 342\*, 45; 50, 40; 48, 42 | 45 |
| The same, but copies do not wait for a drain | | | 59, 45; 47, 47; 175\*, 219\* | 47 |

The medians omit the starred faults. In the first starred run, the generator also reported 53 broken
connections; its logs were not kept. The wait during a drain gains little, but stays, because the goal is
10 ms. Spread searches without the arrays were not run.

Rejected on paper:

- Copying one log at a time. A slow source would then hold up the logs of new sessions too.
- Hashing keys only just before their blocks are fetched. It leaves the allocation and decoding.

The price is that a session has no standby for up to 750 ms after a failover instead of 250. A second
crash within that time copies whole logs.

## On a full link

With `tandem bench --nodes 8 --streams 1200 --max-tokens 1200 --link-gbps 4 --wait-for-standbys=false`, the
standbys' blocks never fit into the budget. A crash was then worse than at 4db5984. The runs shared a machine
with other work, and only the first two rows alternated.

| Code | Pause, ms | Two copies, s |
|---|---|---|
| 4db5984 | 59, 57, 51 | 3.6, 3.5, 3.4 |
| Before | 162, 159, 319 | 10.9, 4.6, 14.4 |
| A promoted standby that lags by over 128 tokens leaves those blocks to repair | 53, 73 | 9.0, 13.0 |
| **Also, the choice of a standby ignores its backlog** | 55, 92, 87 | 4.0, 4.3, 4.0 |

A standby just inside the lag bound became a buddy for whose blocks the next tokens waited. And on a
saturated link every node has a backlog, so that term outweighed the even spread, and single survivors
became the buddy of too many streams. Both causes are inferred from the code. The last row ran beside
the simulator, with generator stalls of 12 to 17 ms.

Three alternating runs on an idle machine then gave, at b6a9cd0 and at 4db5984: pauses of 44, 38 and 61 ms against
56, 37 and 183\*; two copies after 3.6, 5.6 and 4.6 s against 3.5, 3.5 and 3.8; and a drained node's exit after 9.9,
8.3 and 9.3 s against 10.7, 10.0 and 7.3. Repair stays slower, because its receiver is chosen before the failure.
