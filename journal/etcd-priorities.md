# Failovers ahead of other writes

> **Partly replaced** by [etcd-rack-burst.md](etcd-rack-burst.md): a coordinator now merges waiting transactions.
>
> Also by [cells.md](cells.md#the-coordinators-patches): the pacer of reads is deleted.

This replaces "The index pass" and the 1 ms batching timer of [etcd-at-fleet-load.md](etcd-at-fleet-load.md).

All figures are measured with `fleetbench`: three coordinators and all clients on one 32-core machine, over TLS. **Other work kept the load average between 5 and 59.** "Before" is the released client and coordinator on etcd 3.7.5.

## Problem

etcd applies its log in order, so a running stream's swap waits for every earlier write. Two things build a backlog.

- A crash among five nodes with 100,000 idle sessions causes 40,000 reads and swaps. Each survivor had five transactions of 62 in flight.
- A compaction's pass over the index slows each write. We had staggered the passes by sleeping inside etcd's logger. But `store.Restore` waits for that goroutine, so a follower that received a snapshot froze for 20 s.

## Idle sessions

`-members 5 -records 100000 -start-rate 200 -scenarios idle`. An urgent failover is 160 reads and then 160 swaps. Each cell is the range over the runs.

| Version | Runs | 40,000 idle, s | Urgent alone, median, ms | Urgent beside them, median, ms |
|---|---|---|---|---|
| Before | 8 | 0.81 to 0.98 | 10.4 to 13.6 | 44 to 57 |
| No timer; one transaction at a time unless urgent; rounds of any size | 2 | 1.42 to 1.47 | 9.2 to 10.5 | 14.6 to 15.0 |
| Rounds of 32 operations | 2 | 1.29 to 1.32 | 8.9 to 9.6 | 13.2 to 14.0 |
| Rounds of 64, and 3 ms of pause after a round of several | 3 | 1.70 to 1.99 | 8.5 to 9.1 | 10.8 to 12.9 |
| The same with 16 urgent transactions at once, not 5 | 3 | 1.59 to 4.43 | 8.4 to 9.5 | 9.9 to 10.8 |
| **Five at once, and no pause after a full round** | 3 | 1.40 to 1.49 | 8.6 to 8.8 | 11.8 to 15.0 |

We expected to need more throughput. There was too much, and the client's limit gave nearly all of the gain here. We did not explain the run of 4.43 s. The timer had been meant to keep a rack's batches large. Without it, a rack from 1,000 clients took 307 to 396 ms against 274 to 360, and a node 14 to 15 ms against 12 to 17.

## Compaction

A client's limit does not bound what 2,000 clients send, so the coordinator needs its own.

| Option | Verdict |
|---|---|
| Another hook on the compacting goroutine | There is none but the logger. |
| A different `CompactionSleepInterval` on each member, so that queued compactions drift apart | Nothing controls the phases. Not built. |
| Fewer keys: several records in one, or several etcd clusters | Changes the stored format. Not built. |
| **All members compact at once, and admit other writes in rounds** | Chosen. It needs only a gRPC interceptor. |

`-members 200 -scenarios compaction`: a million records, 2,000 starts a second, and a node's failover every 250 ms. Each figure is one compaction.

| Version | Longest failover, ms | Longest session start, ms |
|---|---|---|
| Before | 715, 962, 526, 947 | 1,031, 1,031, 545, 929 |
| No sleep and no rounds | 562, 595 | 428, 507 |
| Rounds, with a pause also after full ones | 356, 234 | 934, 940 |
| **Rounds** | 190, 262 | 569, 958 |

The 85 ms of the earlier entry, from an idle machine, did not recur on this busy one. On an idle machine the staggered passes may still be the faster design. The 99th percentile of starts over a whole compaction rose from 22 to 40 ms to 214 to 294 ms.

## CPU for a create and a delete

`-members 200 -records 12000 -scenarios starts`, two alternating runs, summed over three coordinators. The clients took about 0.8 ms more in each.

| At 2,000 sessions a second | CPU, ms | Median start, ms |
|---|---|---|
| No rounds | 2.76, 2.68 | 1.8 |
| Rounds without a pause | 2.56, 2.70 | 2.9 |
| **3 ms of pause** | 2.02, 2.10 | 6.1 |
| 10 ms of pause | 1.68, 1.56 | 11.0 |

At 200 sessions a second nothing is shared: 6.2 ms and 1.1 ms in the client, against 6.6 to 7.2 and 1.2. `--max-procs 1` gave 5.2 ms before the change. The profile is flat: applying 20%, gRPC handlers 19%, Go's scheduler 15%, system calls 12%. So **2 ms for a whole session is out of reach** while it costs two replicated writes. Merging clients' transactions into one entry would share more, but etcd evaluates all nested conditions before any write, which breaks the create guard.

## A rack with etcd's leader

12,000 reads and swaps from the moment of the fault, election included, in ms:

| Clients | Version | Load average | Leader killed | Leader frozen |
|---|---|---|---|---|
| 1,000 | Before | 17 | | 722, 829, 693 |
| 1,000 | Pause also after full rounds | 12 to 17 | | 736, 605, 707 |
| 2,000 | The same | 7 to 27 | 927, 710, 888 | 817, 888, 968 |
| 2,000 | Final | 39 to 59 | 920, 1,077, 1,557 | 981, 975, 824 |

The election takes 300 to 600 ms and the burst about 300 ms, and neither changed. With 2,000 starts a second, up to about 3,500 requests around one fault exceeded their timeout and were repeated. We have no such count from before.

## What still depends on etcd's internals

The read pacer calls the exported `LinearizableReadNotify`. The logger recognizes raft's panic for a lost log by its text, without blocking; a test provokes that panic in the raft library.
