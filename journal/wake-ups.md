# Frames and wake-ups

Continues [cost.md](cost.md), which ended with a token at 1.4 to 1.8 times its cost at `4db5984` and a flat profile.
This time we counted events instead of sampling functions. **Both cost goals are still missed.**

Unless stated otherwise, figures were measured on 8 cores of a busy 32-core virtual machine. "Before" is `c50da92`.

| Load | Cluster | `tandem bench`, with `--duration 6s` |
|---|---|---|
| Standard | `--nodes 4` | `--streams 520 --start-rate 1500 --warmup 2s` |
| Wide | `--nodes 32 --racks 8 --gateways 4 --block-size 256 --instant-prompts` | The same, with 2,400 streams |
| Dense | `--nodes 8 --block-size 256 --instant-prompts` | `--workload dense --streams 1200 --start-rate 300 --warmup 5s` |

The machine's speed drifted by 20% within minutes, which hid gains of 0.5 µs in alternating runs. So two variants ran
at the same time on 4 cores each, and exchanged their cores after each run. Such a *paired* difference repeats to about 0.4 µs.

## Counts

`perf stat` counted these for one node and one step of 25 ms.

| | Standard: `4db5984` | Before | Batches with the Appends | Wide: `4db5984` | Before | After |
|---|---|---|---|---|---|---|
| Frames sent | 9 | 14 | 8 | 38 | 45 | 27 |
| Writes of blocks | 3 | 9 | 5 | 4 | 5 | 6 |
| Reads | 34 | 69 | 50 | 65 | 77 | 46 |
| All system calls | 67 | 127 | 89 | 149 | 179 | 127 |
| Context switches | 9 | 14 | 11 | 21 | 26 | 22 |
| Page faults | 3 | 13 | 14 | 2 | 8 | 8 |

From the profiles, sending a frame costs 9 to 13 µs and a wake-up about 20 µs, because each starts with cold caches.
The additional page faults cost 0.3 µs a token. They probably come from the small heap that is [collected later](cpu-contention.md).
A token already skipped `Session.Review`. The periodic reviews cost 0.9 µs.

## Kept

| Change | Nodes' µs for each token |
|---|---|
| A stream's standby gets a batch after each committed block, in the frames of the next step | −2.7, from two paired series (−3.05 and +0.40) |
| No rebalancing on outdated or small loads | Wide: 25.9 to 20.1, and 24.3 to 23.3 with `--max-streams 96`; one run each |
| Ticks, generation rounds and session timers share a phase | +0.1, paired; with 40 streams −8, from 79 |
| The load is sampled at a tick, not by a timer of its own | −0.65, paired; with 40 streams −0.4 and +2.6, although context switches fell from 12 to 8 |
| A frame no longer waits for the blocks queued for its peer | +0.1 with TLS, paired. It is less code. |

**The batches were a burst.** Every 250 ms a standby learned of 81 blocks at once, 5 MB. That exceeded what its token
bucket leaves to standbys, so it requested them as the budget returned, one or two in each frame. Each cost two wake-ups. Only a trace
of the system calls showed this. A standby's log now lags by one block, and by at most about 256 bytes, half of what a Prepare carries.

The first version sent the batch in the step that completed the block, which was still in the cache. That gained
0.4 µs more, but it gave the standby uncommitted entries, and the simulator rejected it.

The second made turns of 10 tokens dearer by 3.7 µs a token, from 56, presumably because the standby reviews each batch
with a new turn. A turn's first batch now waits for the 250 ms again, which recovered 2.2 µs of that.

**Rebalancing doubled the peers.** A node with 75 streams exchanged frames with 26 nodes in each step, often for a single
stream. An idle partner reports its load every 750 ms, so during a ramp it seemed to have under half of the mean, and was given
a session. The ramp of Wide caused 442 moves, 295 at `4db5984`, and now none. The price is that nothing moves to an empty node
while the mean is at most 8 streams.

## Rejected

| Attempt | Nodes' µs | Why |
|---|---|---|
| The CPU's prefetch instruction (`5cae3ce`, removed by `e2a1e4f`) | −0.6 and −0.05 in two paired series; −0.7 in profiles | It needs assembly. |
| Blocks sent without a copy, by `vmsplice` and `splice` | −0.5, paired | The sender saves 0.9, but the receiver then reads cold memory. A block could be reused while the kernel refers to it, and TLS gains nothing. |
| Followers review a running turn every second instead of every 250 ms | −0.4, paired | Memory accounts and the end of a suspension would lag as long. |
| Events wait up to 0.5 ms for the step's other acknowledgements | 0.0, paired. Wide: 18.8, 18.0, 17.3, 19.9 without and 18.0, 17.7, 20.2, 19.4 with | Frames fell from 27 to 22, and wake-ups not at all. |
| Huge pages for the Go heap | 17.9, 18.6, 19.5 without and 18.9, 18.7, 18.0 with | **Wrong guess:** that TLB misses matter. Huge pages for the code did nothing either. |
| No prefetch for acknowledgements, with a cache for `GetPeer` and a faster varint | +0.4, paired | As [before](cpu-per-token.md), the step's prefetch does not seem to cover its acknowledgements. |
| The gateway prefetches Go's descriptor objects and each stream's source | Gateway −0.4, paired | It depends on the layout of private types. |
| Small blocks pass through larger buffers | Dense's ramp: 50.7, 52.2, 51.5 CPU seconds without and 47.2, 51.6, 50.6 with | A special case for blocks that no real model has |

Rejected on paper: answering a Fetch only with the next step's frame, because a successor would recompute more, and a faster cipher
for the fake engine, which would gain nothing for a real one.

## Result

All members' µs for each token, in alternating runs. "After" is `c2379f0`, and `52bf533` on the idle machine. **Both still had
the prefetch instruction, so add about 0.6.** The first three rows are from `baselines/compare.sh` with `--duration 8s`.

| | `4db5984` | Before | After |
|---|---|---|---|
| Standard | 24.1, 24.6, 23.7 | 36.4, 36.5, 34.8 | 32.5, 31.6, 30.5 |
| Standard, `--log-only-standbys` | | 30.5, 29.2, 27.9 | 28.0, 27.3, 29.5 |
| Valkey with huge pages | | | 38.0, 36.8, 38.3 |
| Standard, `--tls` | 27.3, 27.9, 28.3 | 45.3, 42.7, 42.6 | 38.5, 42.1, 38.3 |
| Wide | 32.3, 31.2, 30.5 | 37.6, 39.4, 35.6 | 33.6, 34.6, 31.7 |
| Dense | 19.9, 19.8, 19.7 | 22.8, 25.2, 25.8 | 25.0, 26.8, 25.3 |
| Standard on an idle machine | 26.0, 26.5, 24.4, 26.7 | | 35.1, 33.9, 34.6, 33.7 |
| The same, `--log-only-standbys` | | | 34.7, 31.8, 30.6, 32.6 |

The default costs 1.3 times what `4db5984` did, instead of 1.5. With log-only standbys, a core carries 1.36 times Valkey's streams, and
the goal is 2. Dense gained nothing, presumably because its small blocks never exceeded the bucket.

The protection delay's p99 on Standard was at most 1 to 2 ms in 21 of the last 22 paired runs, against 2.5 to 5 ms before. On the idle
machine it was 5, 3, 5 and 3 ms, against 5, 3, 2.5 and 3 at `4db5984`, so the goal of 2 ms is not met there.

Pauses did not grow with the new batches and timers. On Dense with 800 streams, in three alternating runs of two crashes and two drains,
the median crash added 14, 13 and 10 ms without them and 12, 11 and 8 with them. A drain added 13, 14 and 19 ms, and then 9, 17 and 11.

## Roofline

This is computed from profiles of Standard. A token has 4 KiB of block. Each copy is copied twice by the kernel and checksummed once,
and this kernel clears both the socket's pages and the new block memory.

| µs for each token | Two copies | Three copies |
|---|---|---|
| The gateway's `sendto`, with loopback delivery | 7.0 | 7.0 |
| The fake engine, its block's memory and checksum | 3.4 | 3.4 |
| Copying, clearing, TCP and checksums for the followers' blocks | 2.9 | 5.8 |
| Seven frames and five wake-ups in a step | 1.5 | 1.5 |
| etcd, idle | 0.7 | 0.7 |
| **Without any of Tandem's logic** | **15.5** | **18.4** |

Half of Valkey's cost is 19 µs. That would leave 3.5 µs for both state machines and the HTTP stream, which take about 9, and token replay
needs 22.7 although it copies nothing. The third copy explains 2.9 of the 7.5 µs above `4db5984`. The rest is the round trip of each Fetch,
the periodic reviews, and the cache misses on a session's 2 KB of structures. Pushing new blocks with their Append would save the
round trip, an estimated 1 to 2 µs, but the receiver could then no longer keep its own link budget.
