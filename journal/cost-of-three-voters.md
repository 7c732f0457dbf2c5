# What three voters cost on one machine

The goal of [three voters](three-voters.md) was a longest gap within the range of 369a5d5. **It was met on Large, and missed on Dense.** There, a crash adds about 10 ms more than before, and a freeze or a rack's crash about 18 ms more. In return, streams survive the simultaneous crash of an owner and its buddy.

Each comparison ran `ROUNDS=1 FAULTS=1 KINDS=... benchmarks/faults.sh` three times on each commit, alternately and without a warm-up, on a KVM guest with 32 AMD EPYC vCPUs and 128 GiB that ran nothing else. A cell lists the three runs in order, and the rows of faults are in the order of injection. Figures are measured, unless marked as computed. No run had a wrong or lost token, a refusal, a rebuilt block or a failover from a healthy node.

369a5d5 always ran first, so it paid for the guest's first use of its memory. That explains the slow ramp of each table's first run.

## Dense at 748d6d9

`EXTRA_FLAGS='--model fake-random'`. The runs verified 9.9 to 10.0 million tokens each at 369a5d5, and 10.6 to 10.9 million at 748d6d9. Only the latter includes `pair-kill`, in its totals too.

| | 369a5d5 | 748d6d9 |
|---|---|---|
| Longest gap, ms (what the fault added): `kill` | 55 (13), 64 (25), 57 (14) | 64 (22), 71 (33), 70 (24) |
| `group-kill` | 59 (15), 51 (9), 55 (13) | 62 (19), 60 (21), 74 (27) |
| `pause` | 171 (128), 173 (131), 166 (124) | 164 (121), 185 (146), 199 (152) |
| `rack-kill` | 74 (30), 77 (35), 77 (34) | 83 (40), 90 (51), 99 (51) |
| `successor-kill` | 59 (14), 65 (23), 61 (18) | 63 (20), 47 (8), 69 (22) |
| `drain` | 62 (20), 52 (13), 44 (1) | 57 (16), 49 (11), 58 (12) |
| `pair-kill` | Not run: it loses sessions | 260 (217), 202 (164), 391 (344) |
| p99.9 of gaps, ms | 37.6, 35.6, 35.4 | 38.2, 36.5, 38.5 |
| First token in the ramp, p50, ms | 2,568, 96, 76 | 91, 86, 109 |
| The same, p99 | 6,201, 294, 167 | 398, 278, 530 |
| Failovers after `kill` | 295, 304, 303 | 439, 454, 453 |
| After `rack-kill` | 588, 607, 643 | 853, 912, 903 |
| Planned moves in a run | 3,759, 3,749, 3,794 | 8,129, 8,233, 8,423 |
| CPU per token, µs | 65.1, 62.4, 61.8 | 70.6, 66.6, 72.6 |
| Exit of the drained node, ms | 592, 576, 632 | 1,078, 878, 1,080 |
| Two complete copies, range over the first five faults, s | 0.06 to 0.20 | 1.4 to 2.0 |
| Three voters, s | | 1.5 to 2.2 |
| Three complete copies, s | 3.6 to 10.6 | 2.8 to 8.7 |
| After `pair-kill`: two copies and three voters, s | | 3.6, 3.1, 4.3 |
| Three complete copies, s | | 9.1, 9.2, 9.1 |

Few turns cause the longer time until two copies. After `kill`, the scrapes in its first second found none without them, and later ones found at most 20, 2 and 16 of about 450. That is when the moves add third voters. The cause was not examined, nor was that of `pair-kill`'s gap.

## Where the time goes

These are the three runs of 748d6d9 above. Dense is **16 nodes on one machine, with scaled-down blocks**, so it shows no real network and no GPU. Limits are computed. The reports have distributions over tokens and sessions, not over machines.

| Phase | Limit, and how it is counted | Typical | 90% | 99% | Last | Why the last was last |
|---|---|---|---|---|---|---|
| Starting 2,400 streams, s | 8.0, at 300 starts a second | | | | 8.4 | The generator's rate |
| First token of 100,000, ms | 33: two logs of 0.5 MB, at a budget of 125 MB/s, and one 25 ms step | 86 to 109 | 141 to 204 | 278 to 530 | 442 to 960 | Not measured |
| Gap between tokens, ms | 25, the engine's step | 25.0 | 28 to 29 | 32 to 33 | 202 to 391 | `pair-kill`. Without a fault, 38 to 47. |
| Added by a crash, ms | 5: two round trips and a write to etcd | | | | 22 to 33 | Probably the queue of 450 swaps |
| Three voters after it, s | 0.12: 450 logs over 15 nodes' budgets | 1.1 to 1.8 | | | 1.7 to 1.9 | The [background queue](background-queue.md) restarts slowly. No session was done after 0.7 s. |
| Three complete copies, s | 0.53: the same with 1.7 MB of blocks each | About 2 | About 2.6 | | 2.8 to 3.0 | The same wait, then the link budget, of which the busiest node used 74% |

The typical and 90% figures of the last two rows are estimated from one sample a second. The streams got 95,995 to 96,003 tokens a second, against a limit of 96,000.

| The machine's CPUs during the measurement, from `/proc/stat` | Share |
|---|---|
| Computing, in user mode | 14 to 16% |
| In system calls and soft interrupts, which carry the loopback traffic | 12 to 13% |
| Waiting for the disk | 0.0% |
| Idle, because the engine paces the streams | 71 to 73% |

A token takes 49 to 54 µs in nodes, 16 in gateways and 2 in the coordinator, and a further 24 to 25 in the generator. The members' total includes the repairs and frequent scrapes, and is about four times the [roofline](token-and-block-paths.md#result) of 17 to 18 µs.

The machine mostly waits, so recovery depends on coordination. Three voters return after 15 times their limit, and a crash adds 5 times its limit. The next candidates are the queue's slow restart and the number of swaps.

## Dense at the first version

This was 98a08bb before a rebase, with both fake models.

| | 369a5d5 | First version |
|---|---|---|
| Longest gap, ms (added): `kill` | 55 (11), 58 (20), 66 (26) | 68 (27), 72 (29), 62 (19) |
| `group-kill` | 61 (17), 75 (37), 60 (19) | 72 (30), 82 (38), 65 (20) |
| `pause` | 172 (127), 166 (128), 165 (123) | 166 (124), 175 (\*), 182 (137) |
| `rack-kill` | 87 (42), 61 (22), 91 (50) | 89 (46), 104 (\*), 101 (55) |
| `successor-kill` | 58 (13), 62 (24), 64 (23) | 59 (16), 52 (\*), 63 (17) |
| `drain` | 51 (6), 47 (9), 46 (5) | 57 (15), 56 (13), 50 (5) |
| p99.9 of gaps, ms | 37.8, 36.9, 35.8 | 36.3, 78.5, 37.1 |
| First token in the ramp, p99, ms | 6,218, 220, 467 | 340, 582, 432 |
| Planned moves in a run | 3,685, 3,557, 3,779 | 6,385, 6,360, 6,373 |
| CPU per token, µs | 65.5, 67.5, 66.1 | 67.5, 71.2, 69.3 |
| Two complete copies, s | 0.06 to 0.20, once 1.4 | Not counted separately yet |
| Three voters, s | | 1.5 to 2.2 |
| Three complete copies, s | 3.2 to 10.6 | 3.0 to 9.4 |

\* This run had a gap of 197 ms before the first fault. Its vCPUs waited 65 s for the host, against 4 to 29 s in the other runs.

The second `rack-kill` of 369a5d5 hit only 171 streams, and the others 305 to 336.

## Large

Large has 4 nodes, 66 streams and full blocks. Without a fault, its longest gap was 29 to 32 ms, and 38 to 41 in each first run. The last table has the final code.

| | 369a5d5 | a0f9e2c |
|---|---|---|
| Longest gap, ms: `kill` | 44, 33, 34 | 37, 41, 31 |
| `pause` | 136, 144, 136 | 138, 150, 144 |
| `successor-kill` | 49, 39, 40 | 43, 39, 36 |
| `drain` | 58, 58, 54 | **76, 84, 87** |
| p99.9 of gaps, ms | 39.5, 29.4, 30.5 | 31.9, 31.1, 30.3 |
| First token in the ramp, p50, s | 16.0, 5.8, 6.0 | 5.2, 6.5, 5.8 |
| Failovers after `kill` | 37, 35, 34 | 50, 53, 49 |
| CPU per token, µs | 759, 629, 641 | 604, 653, 585 |
| Exit of the drained node, s | 0.4, 0.5, 0.4 | **3.8, 3.0, 3.8** |
| Three voters after `kill`, s | | 0.8, 0.8, 0.8 |
| After `pause`, s | | **17.7, 18.2, 11.8** |
| Three complete copies after `pause`, s | 50.4, 21.7, 20.9 | 21.4, 21.8, 21.4 |

Shorter sequences, with a baseline of 10 or 15 s, showed that these differences need an earlier fault:

| `pause,drain` | 369a5d5 | cb56baa |
|---|---|---|
| Longest gap, ms: `pause` | 137, 152, 150 | 136, 143, 139 |
| `drain` | 67, 32, 30 | 35, 36, 52 |
| Exit of the drained node, s | 3.8, 1.9, 1.0 | 1.6, 1.7, 1.7 |
| Two complete copies after `pause`, s | 0.17, 0.16, 0.16 | 0.17, 0.83, 0.76 |
| Three voters, s | | 1.0, 0.8, 0.9 |

| `kill,pause` | 369a5d5 | 046e820 |
|---|---|---|
| Longest gap, ms: `kill` | 42, 36, 34 | 32, 41, 33 |
| `pause` | 147, 142, 170 | **207, 245, 239** |
| Two complete copies after `pause`, s | 0.18, 0.16, 0.17 | 0.24, 2.6, 12.8 |
| Three voters, s | | **18.0, 18.1, 17.0** |

Third voters returned at two or three sessions a second, because a move for memory preceded them. edf9b87 reverses that order. The longer freeze appeared between a0f9e2c and 046e820, and was not examined.

The whole sequence then ran again, with a baseline of 10 s. Both regressions of the freeze were gone, and the drain's gap proved to be within the old range. A drained node still exits later.

| | 369a5d5 | b5968f6 |
|---|---|---|
| Longest gap, ms: `kill` | 41, 41, 30 | 31, 29, 39 |
| `pause` | 140, 160, 141 | 136, 138, 152 |
| `successor-kill` | 45, 58, 42 | 42, 35, 38 |
| `drain` | 98, 56, 78 | 69, 66, 72 |
| p99.9 of gaps, ms | 41.8, 31.8, 29.8 | 30.7, 30.6, 32.2 |
| First token in the ramp, p50, s | 17.9, 6.1, 5.5 | 5.8, 5.2, 5.9 |
| Failovers after `kill` | 33, 39, 33 | 49, 53, 51 |
| CPU per token, µs | 881, 783, 680 | 688, 648, 680 |
| Exit of the drained node, s | 0.4, 0.5, 0.4 | **3.8, 2.5, 2.9** |
| Two complete copies after `pause`, s | 0.17, 0.12, 0.17 | 0.93, 0.94, 0.94 |
| Three voters, s | | 1.0, 1.0, 1.1 |
| Three complete copies, s | 56.9, 20.5, 21.9 | 21.5, 21.3, 20.8 |
