# Failover time

> **Replaced** by [copies-and-pauses.md](copies-and-pauses.md) and [second-observer.md](second-observer.md). These figures are from the first core.

## Problem

Single faults met their pause goals at the `baseline` tag. Series of faults did not, because
each fault meets the state that the previous one left. All figures were measured with 8 nodes
and 1,200 streams on an otherwise idle 32-core virtual machine. [release-measurements.md](release-measurements.md) has the
final series and the duration of each step.

## Drains overcommitted their heirs

A drain of a balanced cluster paused streams for 37 to 53 ms, but a drain after two other faults
for 90 to 105 ms, and streams stayed below their token rate for 16 s. A restarted node is nobody's
buddy. So the next drain gave its sessions to the six loaded nodes, which passed `--max-streams`
and had to skip steps, while the seventh had room. A rolling restart is this case every time.

Now a draining owner whose buddy is full first replaces it with a node that has a free slot.
Three alternating runs of six drains, one second apart, with 4 KiB blocks:

| | Median pause, ms | Worst, ms | Longest time below the token rate, s |
|---|---|---|---|
| Always hand over to the buddy | 80 | 110 | 5.5 |
| Replace a full buddy first | 47 | 66 | 0.2 |

Such a session is copied twice. Those drains took about as long as before, 0.2 to 0.8 s.

## A real freeze counted as a false suspicion

In the first series of 20 freezes, 15 paused streams for 242 to 278 ms, and the others for 436,
467, 457, 639 and 644 ms. Steps of 200 ms pointed at the backoff for peers that are suspected
falsely. A silence counted as false if it was shorter than four timeouts, but the timeout was
read when the peer returned. By then a peer may share no running session and have the idle
timeout of 950 ms, so a freeze of up to 3.8 s counted. With the timeout that caused the suspicion,
the same series had a median of 268 ms and a worst case of 287 ms.

## One processor during a crash

A node normally runs on one processor ([cpu-per-token.md](cpu-per-token.md)), and a takeover is
over before it gets more. Six kills each, one run:

| | Pauses, ms |
|---|---|
| Following the load | 58, 63, 58, 66, 56, 57 |
| `--max-procs 6` | 196, 51, 63, 57, 47, 52 |

The medians differ by 4 ms. The `baseline` tag's median was 55 ms and the final series has 67 ms,
but with different workloads, so the cost is probably between 4 and 12 ms. The cause of the 196 ms
was not found, and no other kill came near it.

## After the changes to logs and buddy selection

Three alternating runs of `--fault kill,pause,drain --faults 6`, with the other flags of the
pause series. Cells are the median (worst) of six pauses, in ms, and of three runs for CPU.

| Commit | Crash | Freeze | Drain | CPU per token, µs |
|---|---|---|---|---|
| 4ffc8b8 | 67 (240) | 268 (429) | 40 (48) | 29.8 (33.7) |
| 9854cb3 | 57 (99) | 264 (271) | 41 (50) | 29.4 (35.3) |

The host was contended in the last round, which has both worst crashes. The cause of the 429 ms
was not looked for. At 2934f2a, all 12 faults of the storm were back at the token rate within
0.3 s; before, four took 6 to 12 s.

That comparison used the default link and missed a regression. With
`--block-size 4096 --link-gbps 0.625 --fault kill,pause --faults 6`, crashes had taken 71 (100) ms
and freezes 282 (294). At 2934f2a they took 54, 513 and 589 ms, and 560, 752 and 606 ms. The likely
cause is that a failover's logs are now paced within the budget; it was not isolated.
Three alternating runs with `--faults 3` confirm it, median (worst):

| Commit | First crash, ms | Freeze, ms | Second crash, ms | Then below the token rate, s | Then full protection, s |
|---|---|---|---|---|---|
| 4ffc8b8 | 65 (76) | 314 (317) | 93 (100) | 10.1 (10.4) | 6.5 (6.6) |
| ecc9266 | 54 (57) | 540 (582) | 482 (500) | 0.7 (0.8) | 3.3 (3.5) |

The cause was the new rebalancing. Its copies filled a restarted node's budget, and the next
failure's logs, most of which go to that node, had to wait for room.

| Optional copies may take | Freeze, ms | Second crash, ms | A returning rack gets its share in time (simulated) |
|---|---|---|---|
| All that the streams leave (three alternating runs) | 536 (583) | 471 (483) | Yes |
| Half of it (the same series) | 261 (264) | 77 (78) | No |
| All but room for one log for each slot (one run) | 537 | 398 | Yes |
| All but room for one log and its stream for each slot (one run) | 258 | 81 | No |
| The streams' room only once logs are large enough to need grants (one run; chosen) | 268 | 84 | Yes |

## What remains

- Three clusters at once, on 10 cores each, had crash pauses of 74 to 106 ms. The goal of 100 ms
  has little margin on a busy machine.
- A freeze is detected after 223 ms rather than 200, because timeouts are checked every 25 ms.
- With contexts of up to 1,300 tokens, the first fault was repaired in about 1 s, but some that
  followed a restart took 9 to 13 s. That is about the time for one node's link budget to receive
  every copy. The likely cause is that only the restarted node reports free slots, so all survivors
  choose it. The `baseline` tag behaves the same way.
