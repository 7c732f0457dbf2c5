# Contention, starvation and connections that trickle

> **Partly replaced** by [one-adaptive-timeout.md](one-adaptive-timeout.md): the formulas that extend the timeout.

Continues [second-observer.md](second-observer.md) and [slow-nodes.md](slow-nodes.md). All figures are measured on 3 or 4
cores of a virtual machine whose other cores were busy.

## False suspicions

Under CPU contention, healthy nodes were suspected three times as often as at 4db5984.

Four or five clusters of 6 nodes, each with `tandem bench --streams 180` and 1 KiB blocks, ran at the same time on
the same 3 cores. After each 11 s without them, 90 busy loops joined them. With 40 loops and three clusters,
nobody was suspected. Cells count the suspicions.

| Periods of contention | 3 × 10 s | 2 × 10 s |
|---|---|---|
| 4db5984 | 25 | 10 |
| daa02d9 | 34 | 12 |
| with `--max-procs 1` | 38 | |
| with a scheduler slice of 0.1 ms (`sched_setattr`) | 43 | |
| with `GODEBUG=gcstoptheworld=1` | | 13 |
| **with `GOGC=3000`** | 0 | 0 |

**The stalls are garbage collections.** The heap had 3 to 8 MB, so it was collected every 5 s. A collection
needs a few ms of CPU, on the thread that also answers pings. Linux then makes that thread wait until its 30
competitors have run as long. `gctrace` showed cycles of 320 to 620 ms. A node of daa02d9 has a larger heap than
one of 4db5984 and uses a third more CPU, which probably explains the difference between them.

**Wrong guesses:** the load-following `GOMAXPROCS`, and the latency of a wake-up, which a short slice lowers.
Answering pings outside the driver's lock was not built, because that goroutine would wait for the same thread.
The peer's kernel is no witness: it acknowledges data for a frozen process too.

### Changes

1. **Delays that recur extend the timeouts.** Nothing tells one long stall from a freeze, but contention also
   causes many short ones. The detector keeps the three longest recent delays that do not overlap. A ping or
   an append may stay unanswered for six times the excess of the third over one tick. One event changes nothing.
2. **A small heap is collected only after 32 MiB of garbage**, within the eighth of `--memory` that garbage could
   already take. This makes collections rarer, not shorter, and does nothing for a heap above 32 MiB.

| Periods of contention | 3 × 10 s | 4 × 10 s | 7 × 2 s | 4 × 10 s | 7 × 2 s |
|---|---|---|---|---|---|
| Version of change 1 | A | B | B | **Final** | **Final** |
| 4db5984 | 0 | 4 | 1 | 11 | 0 |
| daa02d9 | 19 | 35 | 0 | 30 | 1 |
| Change 1 | 1 | 7 | 1 | | |
| Both changes | 5 | 1 | 4 | 0 and 0 | 0 and 0 |

Version A waited three times the delay that three samples of 500 ms had reached, and stalls of 300 to 410 ms
exceeded that. Version B had the final factor. Nearly all its suspicions came in the first 1.5 s of a period,
before it had three samples, so the final version counts events instead.

A freeze on a quiet machine costs about what it did. With `tandem bench --nodes 6 --streams 600 --block-size 1024
--fault pause --faults 6`, alternating runs added 135 (154) and 129 (141) ms before, and 136 (145) and 141 (146) ms
after, as median (worst). Under contention and for a few seconds after it, a freeze is noticed after up to 1.1 s.

## A node that hardly runs

A node that ran for 2 ms in every 100 ms kept its sessions. No stall reached a timeout, and the kernel's round
trip, by which paths are judged, does not include the process. So `slowDelay` was not the cause.

A member now adds up the gaps of over 50 ms between its own clock readings. If they fill 75% of a sample,
that sample is bad on all its paths, and the rules for slow links do the rest. A busy member reads its clock
all the time, so the survivor of a large failover is not affected. Heavy contention on a shared machine looks
like starvation, so a peer whose own gaps reach 10% says so, and its path then counts against nobody.

## A connection that trickles

A node on a link of 1 Mbit/s could pause its streams for many seconds. With 20 streams a node that did not
reproduce: the longest gap was 1.4 s, because so much loss soon silences the node. With 3 streams a node and
throttled input it was 5.3 s.

**Wrong guess:** generation waited for the buddy's blocks. The pause began at once, long before they lagged
by 256 tokens, and the buddy suspected nothing for 5 s. Any newer echo counted as progress, however old its frame
was. But an acknowledgement that takes over 500 ms renews no lease. Now only an echo within 400 ms plus the ping
interval is progress.

In 16 runs at 1 to 8 Mbit/s, in either direction and with short and long queues, the longest gap was then 1.24 s.
The failing case had 0.57 and 0.71 s.

The [Dense pause without a fault](independent-check-of-new-core.md) was not reproduced. Retransmission backoff
between members cannot explain its 5.8 s, because such a connection breaks after 2.5 s. Dropping the output of one
random connection for 4 s, 24 times, caused gaps of at most 0.58 s. A backlog that trickles would fit it, and also
the three nodes that found their paths slow at that time.

## Dials to a dead incarnation

A throwaway build logged every frame to a peer that was refused or unlisted, on 16 nodes with five faults and restarts.
Most were pings, because a suspected peer gets them for as long as anything watches it: a partner until the
registration ends, and a standby for 10 s after its owner's loss. The others were notices, hints, and gateways'
requests on an old record. All ended within 25 s of the peer's last answer, also at the commit of the
[fleet's storm](fleet-with-real-logs.md), so this does not account for its 30,000 connections.

The pings have to stay, since a firewall can refuse connections to a live peer. But the transport no longer
dials a peer that is unlisted and at whose address another incarnation has answered. That needs no lifetime.
The answer alone is not enough: a stale DNS record can lead the dials for a new node to its draining predecessor.

## CPU of the transport

In a profile of 4 nodes with 520 streams and 64 KiB blocks, system calls took 31% of the nodes' CPU. Writing
blocks was 15%, reading sockets 9%, writing frames 5% and polling 3%. Most of that moves the blocks' bytes, so
nothing was changed.
