# etcd at fleet load

> **Partly replaced** by [etcd-priorities.md](etcd-priorities.md): the index pass and the batching timer.
>
> Also by [cells.md](cells.md#the-coordinators-patches): the limit on renewals and the gRPC tuning are deleted.

`go run ./internal/directory/fleetbench` runs three coordinator processes and 2,000 directory clients with a million records. 2,000 sessions start and 2,000 end each second, whatever the latency. A rack burst is 12,000 reads, each followed by a swap.

All figures up to "A rack with the leader" are measured on one 32-core machine with one disk, over loopback without TLS. All clients ran in one process. **Other work kept the load average between 40 and 220**, except at the start of the first run, and the benchmark often got about 10 cores. So the durations are pessimistic and runs are not comparable; versions were not timed alternately. The overload was useful, though: it exposed states from which the system did not recover.

## What broke

**1. Retries sustained an overload.** The first run never finished its second 300-swap burst. etcd's apply backlog stayed at 5,000 to 7,000 entries, and 630 leases expired. Each slow write was sent up to four times, and each copy was applied. See [etcd-client.md](etcd-client.md) for the fix.

**2. Lease expiries sustained an overload.** With little CPU, 2,000 members had not all registered after 3.5 minutes: 11,216 leases granted, 9,896 revoked, 30 million watch events. Each change went to each watch as its own message, which delayed renewals, and each expiry caused two more changes. Now a watch that gets more than two messages a second closes and resumes half a second later, and etcd sends the backlog as one message. Renewals wait 3 s rather than 1 s. With both changes, starts finished in 95, 29 and 16 s, with 3,204, 769 and 390 expiries. On the nearly idle machine the first version had taken 11 s, with 8.

**3. Compaction blocked writes.** The guess was that frequent compactions are small. But each one visits every stored key, 1,000 at a time under the write lock (`scheduleCompaction`). With etcd's 10 ms between steps, the steps took 65 to 72% of the time, and three runs stalled between one and five minutes in. With 50 ms between steps, and a compaction every three minutes, they take 17% of a compaction's time. No later run stalled for good.

**4. A scan was quadratic.** etcd counts all remaining keys of a range for each page, under the index lock (`treeIndex.Revisions`). With one prefix, a page exceeded its 1 s timeout and the scan failed. With 64 hashed prefixes, and up to three attempts for a page, a million records took 150 and 165 s, of which 100 s is deliberate pacing.

## Results of the first version

| | 2,000 clients | 200 clients |
|---|---|---|
| All register and see each other | 15.8 s | 0.5, 0.7 s |
| Create a million records | 35 s | 43, 43 s |
| Session start, p50 / p99 | 3.4 / 36 ms | 12 / 136, 10 / 105 ms |
| Node: 300 swaps from 32 clients | 55, 39, 67 ms | 62, 74, 107 ms |
| Rack, from 1,280 or 200 clients | 1.12, 1.06, 1.22 s | 0.91, 0.80, 0.95 s |
| Rack, leader killed | 2.28, 11.9, 4.03 s | 1.11, 1.26, 1.41 s |
| Rack, leader frozen | 2.76 s | 1.12 s |

No registration expired in these bursts, and every result was correct. The bursts predate the guard write in each transaction of creates. The goal of 1.5 s for a rack with the leader was met from 200 clients and **missed from 1,280**. A killed coordinator needed 26 to 45 s to be ready again.

Over 12.5 minutes with 200 clients, the space in use fell to 709 and 708 MB after the second and third compactions, and peaked at about 820 MB between them. The file reached 836 MB. That is two equal cycles, not a long run.

## A rack with the leader

From here on the benchmark uses TLS and spreads a rack over all 2,000 clients. Timings are from an idle 32-core machine, with versions alternating, median (worst) of three, at 200,000 records.

The election ends after about 0.4 s. The rest was CPU work, most of it avoidable:

| Cause | Change |
|---|---|
| Clients connected lazily, so each did TLS handshakes with the survivors in the burst. | Connect to every endpoint 5 s after registering. |
| `GOMAXPROCS` followed the load, and had to grow during the burst. The collector took a fifth of the CPU. | Coordinators use all processors and `GOGC=400`. |
| gRPC's dynamic window sends a ping for a request or response on an idle connection. | Static windows. |
| etcd fails all waiting reads when it learns the new leader. | The coordinator repeats them itself. |
| A follower forwards each lease renewal over an HTTP/1 connection of its own. Those from the election opened hundreds at once: handshakes were 14% of a profile. | At most 32 renewals at once. |
| Reads still queued after 1 s were abandoned and sent again, which cost another second. | Urgent requests wait 2 s. |
| Each slow write probed all endpoints. | The preferred one first. |
| A client's first request went alone and the others waited for it: three serial rounds. | Urgent calls are collected for 1 ms, and up to five transactions overlap. |

| | Before, c085198 | All but the last change, aba1aba | The same, second series | All, deb453a |
|---|---|---|---|---|
| Node, ms | 46 (67) | 53 (59) | 58 (63) | 26 (88) |
| Rack, s | 1.20 (1.24) | 0.94 (1.03) | 0.78 (1.07) | 0.54 (0.68) |
| Leader killed, s | 2.48 (3.14) | 1.23 (1.44) | 1.36 (1.37) | 1.03 (1.04) |
| Leader frozen, s | 2.30 (2.40) | 1.39 (1.46) | 1.34 (1.44) | 1.25 (1.31) |

The first seven changes were not timed one by one. On 8 busy cores with 1,000 clients, the first four together took a rack from 1.4 and 2.4 s to 0.65 and 0.85 s; the noise there hid any gain of the others.

What failed: the first renewal limit exempted the leader and woke all waiting renewals at a leader change. The handshakes stayed. As we read `LeaseRenew`, a new leader forwards renewals to itself until it has applied its first entry. We had also suspected the membership watches of listing again, but counted at most one list in a burst.

With all 2,000 clients and three coordinators on 8 cores, the version before these changes did not finish registering in two minutes: the loop of item 2 above. We did not repeat that run. [fleet.md](fleet.md) has the bursts on separate machines, where one missed by far, and [etcd-burst.md](etcd-burst.md) the changes that followed.

## The index pass

Replaced by [etcd-priorities.md](etcd-priorities.md).

A compaction starts with a pass over etcd's in-memory index (`treeIndex.Compact`), which takes the index lock for each key and takes it again at once. Each applied write needs that lock several times. The pass lasted 4 to 6 s on the busy machine, and a node's failover then took 3.5 to 4 s. The later steps, which the batch limit and the sleep interval pace and which compute the hash, were not the cause.

| Option | Verdict |
|---|---|
| Compact more or less often | The pass visits every live key regardless. |
| Patch etcd | A `replace` directive breaks `go install`. |
| Compact each member's store directly, at different times | Unsafe by our reading: outside the apply loop, `SetScheduledCompact` can persist the index of an entry that is not yet applied. |
| Move the leadership off the compacting member | Not needed, since a commit does not wait for the leader's apply. Each election also restarts the leases of failed records. |
| Refuse requests during the pass | Harms a client that reaches only this member. |
| **Delay each member's pass, and tell its clients** | Chosen. |

etcd logs one line just before the pass, on that goroutine and without a lock. The coordinator's logger blocks there until the member's 15 s slot. For the slot it adds a header to lease renewals, and a client that sees it prefers another endpoint. This relies on a log message, so a test guards it. A member that must load a snapshot while it waits is delayed until its slot.

With a million records and the interval shortened to 60 s, on the idle machine, the longest failover of a node fell from 1.89 (1.97) s to 85 (100) ms, and the longest session start from 0.85 (1.23) s to 81 (105) ms. Those runs cover a first compaction, which deletes little, and include the changes above. With those changes alone the stall was still there on the busy machine, where the slots then cut it to 1.4 s. An existing etcd gets none of this.

Two 20-minute runs had the normal interval, 200 clients, and all processes on 8 cores. On the shared machine, at a load average above 60, failovers took up to 6.5 s early on and 11 s near the end, when the median start took over a second. We feared a decline with age, but on a machine of its own the longest failover was 1.08 s, and the last minutes were the fastest. So we attribute the first run to contention. The file had 898, 901, 915 and 917 MB after the last four compactions, with 800 to 910 MB in use. That is nearly flat; a longer run has not shown that the last 2% of growth ends.
