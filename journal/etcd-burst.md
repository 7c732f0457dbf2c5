# A rack's burst on coordinators that are short of CPU

> **Partly replaced** by [cells.md](cells.md#the-coordinators-patches): the pacer of reads, the limit on renewals and the gRPC tuning are deleted.

## Problem

At 1,120 nodes a frozen rack with etcd's leader paused streams for 3.12 s ([fleet.md](fleet.md), item 4). With coordinators limited to 2 processors, the new leader sometimes stepped down with "quorum is not active".

## Reproduction

Everything here is measured with `fleetbench`: 12,000 reads and swaps just after the leader is frozen. Except for the last table, it ran on 8 cores of a machine with other work, with 100,000 records. That copy also counted requests, resumed the leader rather than restarting it, and measured the **run queue delay**: how long a goroutine in a coordinator waits after `Gosched`.

| Setup | Coordinators | Clients | Starts a second |
|---|---|---|---|
| A | `--max-procs 2`, all pinned to the same 2 cores | 1,200 | 100 |
| B | `--max-procs 2` | 1,200 | 1,200 |
| C | `--max-procs 1` | 1,000 | 100 |

B and C were slow but kept their leader. In A the leader stepped down, with the same message.

## Causes

1. **Woken reads starve raft.** Reads wait for the election, and etcd wakes them all at once. Go has no priorities, and a goroutine that the network wakes goes to the end of the global run queue. In an execution trace of C, the leader's `streamReader`, which receives the follower's heartbeat responses, was runnable for 504 ms while read handlers ran. The quorum check allows 300 ms.
2. **Probes outnumbered the swaps.** Each write that took 250 ms sent a linearizable probe. That waited behind the same backlog, and so went to the other two endpoints as well: 4,700 to 9,500 probes for about 2,000 transactions of swaps in B. 20 to 870 swaps were then sent twice. A client learned that etcd was slow only from a write that had finished.
3. **The tail was a second round.** The last swap of most bursts was sent only when its client's earlier transaction had returned, because transactions overlapped for just 50 ms. Other tails were reads that stayed 1 s on the frozen endpoint, which fits a client that had seen a slow write before the fault. We also supposed lost proposals, but most first attempts of the slowest swaps did succeed.
4. **Avoidable CPU work.** TLS handshakes for forwarded lease renewals were 8% of a profile of B. Formatting slow requests for a log message that is discarded was 4%.

## Options

The variants alternated within one run. Durations are the range in seconds. Each row adds to the last one that was kept.

| Change | Setup, bursts | Before | After | Kept |
|---|---|---|---|---|
| A slow read also delays probes | B, 2 | 1.79 to 2.25 | 1.91 to 2.53, with a fifth of the probes | Yes |
| No formatting of slow requests | B, 2 | 1.91 to 2.53 | 1.99 to 2.03 | Yes |
| Urgent transactions overlap for 1 s | B, 2 | 1.99 to 2.03 | 1.68 to 1.71 | Yes |
| Instead, at most 128 requests at once | B, 2 | 1.99 to 2.03 | 2.17 to 2.38 | No |
| The first three, and urgent reads always hedge at 250 ms | C, 4 | 1.97 to 3.23 | 1.48 to 2.19 | Yes |
| Every request yields before its handler, 4 at a time | C, 4 | 1.48 to 2.19 | 2.06 to 2.44 | No |
| Reads yield after their read index, 64 at a time | C, 5 | 1.45 to 1.97 | 1.43 to 2.02; median run queue delay 266 to 225 ms | Yes |
| 8 renewals at once, not 32 | C, 5 | 1.43 to 2.02 | 1.27 to 1.62; 225 to 89 ms | Yes |

The samples are small, and several single steps are within the noise. Tried without the read pacer, in B, the limit of 8 renewals gained nothing (2.32 to 2.45).

A limit in front of the handler was the obvious candidate, and fails. Requests wait for the election inside the handler, so they pass the limit while there is no load, and are still woken together. The limit has to come after the read index. A semaphore alone would not do there either, by our reading of the scheduler: it hands over through the local run queue, which is served before the global one.

We did not try a longer election timeout. 500 ms would add about 270 ms to every loss of a leader (computed), and is still below the 504 ms of the trace.

## Results

Versions alternating, median (worst).

| | Before, 5d7ab67 | After, 07cf5e5 |
|---|---|---|
| A, 9 bursts, s | 2.66 (3.63) | 1.74 (2.18) |
| Run queue delay, ms | 312 (444) | 79 (292) |
| Probes | 5,081 (9,928) | 203 (340) |
| Leader lost after it had served reads | 1 | 0 |
| B, 6 bursts, s | 1.53 (1.98) | 1.06 (1.23) |
| Run queue delay, ms | 129 (152) | 41 (70) |

Two of the new version's bursts in A took two terms, among them the worst. No read had succeeded before 0.7 and 1.0 s, so we take those for split votes. In traces of nine more bursts, the longest wait of a raft goroutine was 131 ms. One of them still took 2.38 s: a coordinator did not run at all for 300 ms at the start of a garbage collection, which we did not explain.

On an idle 32-core machine with 2,000 clients and no limit on the coordinators (`-records 200000 -scan=false -soak 0 -repeats 1`):

| Six bursts each | Before | After |
|---|---|---|
| Node, ms | 32 (62) | 32 (48) |
| Node, leader killed, ms | 441 (576) | 426 (518) |
| Rack, s | 0.62 (0.75) | 0.60 (0.67) |
| Rack, leader killed, s | 1.34 (1.65) | 1.11 (1.26) |
| Rack, leader frozen, s | 1.04 (1.11) | 0.98 (1.21) |

## Deletes during an election

One of 12,994 requests in a run of 200 random faults, on a busy machine, was a delete that got `directory_unavailable` 1.2 s after a coordinator froze. A split vote would explain it; etcd's log was off. Gateways and owners now repeat a delete's read for 1.4 s before they refuse.

## Leaving a compacting coordinator

On separate machines, every pause above 1.5 s after a frozen rack had a swap of 1.05 s, and both such freezes overlapped another coordinator's compaction ([fleet.md](fleet.md)). A client that left the compacting one preferred a random other endpoint first and probed it afterwards, so a write in between could go to the frozen one. It now probes first. That this was the cause is inferred from the code and the timing; the fix has only a unit test.
