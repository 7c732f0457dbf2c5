# One queue for background work

## Problem

At 6a90e0b, a rack's loss on 240 nodes with idle sessions paused streams for 21 s. Nine separate throttles limited background work, and each limited only the number of jobs in progress. Each of 200 survivors could start 128 repairs at once, which is more than etcd serves in a second. A limit on concurrency cannot go low enough: one job on each of 200 nodes is about 20,000 swaps a second (computed).

## Design

Four priorities share one token bucket. Its rate halves when the mean commit or directory delay of 100 ms exceeds twice its baseline by 4 ms, and otherwise grows by 40%. A suspicion drops it to 20 jobs a second at once, because the failovers of all survivors are about to need etcd, and no signal shows that in time. One limit on concurrency remains, for jobs that stop completing.

It replaced `maxBackgroundChanges`, `maxLearners`, `maxHandovers`, `searchSpread`, `drainRetryDelay` and `SweepDelay`. `maxOptionalMoves`, `copyRequests` and `sliceGap` remain.

## Results

On 126 nodes with 630,000 idle sessions, on separate machines (62a2fb3, one run), a rack's idle repairs began a second after the failovers, reached 7,600 swaps a second, and ended after 11 s.

## What was wrong

- **We blamed the idle repairs for the collapse on 240 nodes.** With the queue, that layout still collapsed, while etcd served 9,000 to 13,000 swaps a second. The cause was the copies for running turns: see [copy-congestion.md](copy-congestion.md).
- **All jobs cost the same.** Twenty swaps a second are nothing, but twenty logs of 1 MB are 20 MB/s. A copy now counts by its size.
- **Slow copies held all places** under one limit on concurrency, so each lower priority may use half as many.
- **On a busy machine the delay never falls,** and the rate stayed at its floor although etcd was idle. The nodes now share a floor of 1,000 jobs a second.
