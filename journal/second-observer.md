# A second observer for silence

> **Partly replaced** by [one-adaptive-timeout.md](one-adaptive-timeout.md): the formulas that extend the timeout.

## Problem

A frozen or cut-off node was suspected after 200 ms, because one lost packet can stall a connection
that long. The goal was to add at most 150 ms to a stream, with no more false failovers.

## Design

When a ping has been unanswered for a tick, the watcher sends a `Probe` to one other node, outside
the silent one's rack if possible. That node pings too, and reports how long it has had no answer.
If both are without one, 120 ms of silence suffice. Otherwise the old timeout applies.

A second observer rules out a bad connection, but not a process that merely waits for a CPU. So the
ping must also be older than three times the longest recent round trip or stall of the watcher, and
a recent false suspicion turns the short timeout off.

## Freezes

Measured with `tandem bench --nodes 6 --streams 600 --block-size 1024 --fault pause`, 6 to 8 faults
a run and short contexts, on 32 shared cores. Each cell is one run's median (worst) of the ms added
to the longest fault-free gap.

| | Load average 35 to 75 | Load average 60 to 116 |
|---|---|---|
| 4db5984 | 237 (311) | 227 (251); 145 (325) on a baseline of 273 |
| One observer | 253 (295); 210 (226) | 204 (298); 214 (263) |
| Two, checked once a tick | 176 (221) | |
| Two, checked at every frame | 158 (195) | |
| The same with the final margin | **115 (128); 117 (144)** | 140 (181); 195 (641) |

The rows are not equally loaded: the bold runs had the least load. Once a tick, the slowest watcher
needs up to 150 ms, and the longest pause is always the slowest watcher's.

## False suspicions

Clusters of 6 nodes and 180 streams ran at the same time on the same 3 cores for 105 s. Between 16
and 40 busy loops joined them four times for 14 s. Cells count the suspicions of healthy nodes.

| Busy loops | 16 | 32 | 24 | 32 | 40 |
|---|---|---|---|---|---|
| 4db5984 | 11 | 4 | 0 | 17 | 31 |
| One observer | | | | 22 | 37 |
| No margin for jitter | 91 | 43 | 6 | | |
| Twice the jitter | 67 | 30 | 3 | | |
| **Three times** | 83 | 24 | 1 | 25 | 58 |

**The goal for false failovers is missed.** In the third run, all suspicions came before 200 ms, so
they were the short timeout's, and the margin removes most of those. In the last two, none did: the
margin had turned it off, and the present core still had more stalls over 200 ms than 4db5984. [cpu-contention.md](cpu-contention.md)
has the cause and the fix. In the first run, which other work disturbed most, nodes also withdrew as unhealthy, and
a stream paused for 11.5 s against 1.2 s.

The first stall of over 120 ms on a quiet machine cannot be told from a freeze. Where that matters
more than the pause, `--suspect-timeout 335ms` restores the old tolerance.
