# Pauses on lossy links and after cutoffs

Continues [slow-nodes.md](slow-nodes.md) and [cpu-contention.md](cpu-contention.md). All figures are measured in network
namespaces, on 6 cores of a virtual machine with a load average of up to 100.

## A lossy node

`NetworkFaults/packet_loss` failed in 2 of 4 runs, with a pause of 3.25 s and a delete of 3.79 s. We ran its cluster
and load with one fault of 4 to 6 s for each fresh cluster, four or five clusters at once, and read the logs of each
run's worst request. They showed four causes.

1. **A stream needs several connections, but only one was watched.** TCP's backoff stalls each at other times. The buddy
   took over only if its own stalled, not the one to the gateway or to etcd.
2. **The verdict took 2 to 3.7 s at any severity**: three samples of 500 ms, reports, and two assessments.
3. **The lossy node then ran the handovers itself**, each with four round trips on its link.
4. It replaced healthy buddies, and could not fill the new ones.

### Changes

- A path is scored every 100 ms by the percentage that it loses and by its delay. Severe faults need three samples,
  and mild ones as long as before. Only paths that delivered a frame are sampled, and reports stay at two a second.
- A report counts the paths with any symptom, and is compared with the receiver's slow paths, like Rapid's two
  watermarks. With 1, 3 and 10% loss everywhere, no node withdrew in 10 runs.
- Every frame of a degraded node says so. Either one arrives, or the peer times out. A buddy then takes over a session
  for which a client waits, and a gateway places its creates again. The buddy tries once, for 500 ms, so that the
  stream continues without etcd or a candidate.
- A node with symptoms on many paths holds a suspicion back for 500 ms, unless a second observer confirms it.
- A candidate reads the record as soon as a gateway names a later epoch.

| ms | Runs | Longest gap | Longest wait for a status | Median time to the verdict |
|---|---|---|---|---|
| Before, 5 to 80% loss and throttles | 20 | 1,951 | 2,368 | about 2,500 |
| All but the last change and the observer | 48 | 1,480 | 1,883 | 900 |
| All, 5 to 80% loss in either or both directions | 270 | 1,547 | 1,938 | 700 |

The changes were not measured one by one. The last row saturated the cores. Its worst cases had 50% loss; at 80%, the
node is simply silent. In the acceptance test, the longest gap is now 0.5 s.

**Rejected without a trial:** to treat a degraded node as suspected everywhere. It could then not supply blocks that
only it has, and two degraded members would block each other. `TCP_THIN_LINEAR_TIMEOUTS` applies only to connections
with under four packets in flight.

**Still slow:** a turn's first token. A degraded member keeps a session until another node has the blocks of the
earlier turns, which takes seconds where standbys are incomplete, as on this test's saturated budget. That is our
explanation for first tokens of up to 7.3 s in the last row. Five runs of `NetworkFaults/throttles` had 1.6, 9.0, 3.0,
1.7 and 1.7 s, and we have no logs of the second.

## Other lossy links

| Loss between | Before, worst ms | After |
|---|---|---|
| Two nodes, 30 and 50% | Gap 426 | |
| A node and the gateways | Gap 913 | |
| A rack and the rest, 40 to 70% | Gap 6,552, until the fault ended | 2,141 in 30 runs |
| A node and etcd, 50% | Delete 5,211 | Status 3,013 in 8 runs |
| etcd's leader and the rest, 20 and 40% | Status 3,022, and refused requests | Not changed |

"Before" includes the changes above. The last two faults pause no stream.

In a lossy rack, a node's best candidate is its neighbour, so a failover could remove the session's only reachable
member. A delay of 500 ms alone still left 1 run in 20 stuck. Such a failover now waits 1 s more. The nodes also took
work again once too few peers answered them. And a change whose etcd request has timed out now continues through a peer.

## A cutoff that added 419 ms

On [16 machines](fleet-with-real-logs.md#16-machines-again), a partition added 419 ms, and two copies took 13.3 s. We
ran 8 nodes with 900 streams of 100,000 tokens. The kernel had no netem, so a throwaway build delayed each frame by
about 2 ms. The longest gap without a fault was 40 ms.

Three clean cutoffs paused for 176 to 211 ms, and one-way cuts for 266 and 339. After four stalls of 160 ms of
**another** node, a cutoff paused for 415 ms. The original run had such stalls. They counted as contention, and extended
the timeouts of all peers. That now takes the delays of two peers, or the watcher's own. The median failover went from
230 to 137 ms, but the node that had stalled still needs 400 to 500 ms for its own sessions.

| Suspicions of healthy nodes in two clusters, under 90 or 120 busy loops | Before | After |
|---|---|---|
| Three peers show contention, 3 runs | 1 | 8 |
| **Two peers**, 1 run | 1 | 3 |

A freeze on a quiet cluster added 116 (126) ms before and 117 (134) after, as median (worst) of 8.

**The 13.3 s are probably no repair.** The fault lasted 12 s. A node that is cut off reports about 300 former sessions
as repairing until 0.2 to 0.4 s after it returns, while the others finish within 0.2 s.

**Small blocks throttled logs.** A request holds at most 128 blocks, and logs had the same limit in bytes. With 16-byte
blocks, a cutoff 1 s after a crash paused for 701, 2,322 and 194 ms. With the window of full-size blocks for paused
streams, it is 356, 382 and 182. A replaced buddy now also becomes the standby at once. Repair of incomplete standbys
still takes 2 to 5 s, because it has four requests outstanding; we could not measure what more would cost on tunnels.

**A wrong measurement:** the first throwaway build slept after each read, which also limited a connection to about
5 MB/s, and showed pauses of 10 s.

## Stalls of a node that has returned

No restart caused a suspicion here. To imitate memory that the hypervisor has yet to supply, a throwaway build spent
24 ms more on each new context. The longest gap after a restart was then 134 to 163 ms on 16 nodes, because the node
took turns between its sources, and their logs ended together. With one log after another, it is 84 to 107 ms.

## Relayed bytes in a stalled connection

Of seeds 0 to 129,999 at 6eaecdc, seed 81720 exceeds a node's inbound budget by 1.6%, on a link of 50 Mbit/s with four faults. It still
failed at 196a3b5. By our reading of the trace, up to 100 KB of relayed frames were sent into a stalled connection. The check counts them when they are sent, and the receiver, which had not got them,
went on fetching. The relay stopped only after 200 ms of silence, which at its full rate is a fifth of a second's budget.

A relay now has a window: the bytes that the receiver has not echoed stay within the part of its bucket that its copies leave. That replaces the
timeout. `TestStalledRelayKeepsBudget` injects this fault directly. It failed for 8 of 60 seeds before, by up to 1.5%, and for none afterwards.
