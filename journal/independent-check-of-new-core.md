# Independent check of the new core

The [first independent check](independent-check.md) covered the earlier core. This one repeats it for the
rewritten core, prefix reuse, usage records, the disk cache and a real model. It was again written from the
specification, the docs, `--help`, logs and metrics, without reading the implementation.
[test/acceptance](../test/acceptance/README.md) maps the promises to the tests.

All figures are measured on one 32-core machine that ran other work, at load averages of 30 to 180, mostly
from one run. They are upper bounds, not benchmarks.

## What it found

No run delivered a wrong, missing or duplicate event. No node exceeded its link budget: the highest share
was 89% by its own counters and 97% by the Ethernet bytes on a bridge.

| Test | Finding |
|---|---|
| `NetworkFaults`, `LargeLogs/busy_link` | With one node out, the other node of its rack became the buddy of 18 to 23 of 45 sessions. On a saturated link a turn's status took up to 7.5 s, and a first token 22 s. |
| `Configurations/unpaced_large_blocks` | After one crash, 15 failovers of 100-token sessions took 8.2 s. |
| `MemoryFullOfLogs` | After a rack had left and returned, the survivors stayed full of logs, and next turns were refused for over 90 s beside two empty nodes. |
| `RefusedCreateIsNotBilled` | A create that etcd never recorded was billed beside its retry. The first fix lost the records of 2 in 2,114 delivered turns. |
| `PopularPrefix` | 100 conversations on a cached prefix of 20,000 tokens prefilled 105,987 tokens. |
| `SharedContexts` | A response's delete that raced with a reconfiguration took effect, but answered 404. |
| `Dense` | A cancelled turn got a second usage record with the outcome `session_deleted`. |
| `Dense` | A crash 3 s after a short freeze paused 129 streams for 3 to 4.8 s, at a load average of 105. Every session had reported full protection, which does not wait for a standby's log. At a load average of 43 the longest gap was 2.0 s. |
| `Dense` | Once, without a fault, 35 streams paused for 3 to 9 s while prompts arrived and three nodes found themselves unhealthy. The cause is unknown; 5.8 s matches TCP's retransmission backoff. |
| `AllReplicasLost/freeze`, `RandomSplits` | Replicas that were frozen or cut off, but declared lost, billed tokens that no client received: 54 instead of 25. |
| `SlowNode` | A node that runs for 2 ms in every 100 ms still held 11 to 16 sessions after 15 s, in three of four runs. |

## Checks that changed

| Before | Now | Why |
|---|---|---|
| Peak load on a link 16 or 64 times slower | `Dense`: 150 streams of 100,000 tokens a node, at 10 Gbit/s | The logs were too large for the link by that factor. |
| Standbys: 200,000 tokens on 0.02 Gbit/s, where only a standby could meet 3 s | 1,000,000 tokens at 10 Gbit/s. `FailoverSendsTail` requires that the standby receives under 5% of the log in a failover. | At real proportions a missing standby does not show in the pause, so the test counts bytes. |
| Large logs and the largest context on slow links, with a longer timeout | The default link, and 3 s for the largest context's status | The same |
| Long prompts of one repeated word | Random prompts | Equal prompts now share their blocks, which would remove the load. |
| Failovers of healthy nodes were only logged, except at peak load. | They fail every load scenario, unless a wait for a CPU was measured or the proposer's link was faulty. | See below. |
| The budget by the nodes' counters, over about 0.9 s | Also over 5 s, and also on a bridge | The short window hid an excess of up to a tenth. |
| One delete ended a chain of responses. | Each response is deleted, and `keepalive` events are skipped. | Documented changes |
| A block of a third of the budget is admitted. | 28% | The limit of the new admission. 28.0% is admitted and 28.9% is refused. |
| A member is ready within 30 s. | A minute | A node that has found itself unhealthy stays unready for about 30 s. |

## Telling a host's stall from a fault

The first attempt excused a failover only if a timer of the test process was 60 ms late. At a load average
of 100 it missed a node that was silent for 160 ms: the scheduler starves processes one at a time. The
monitor now also reads each node thread's time in the run queue from `/proc`. On a busy host that excuses
nearly every such failover, so only a quiet host checks this promise strictly. The 3 s limit is never excused.

## Wrong guesses

- A node seemed never to recover from healed partitions. It was the 30 s hold, against a timeout of 30 s.
- Slow first tokens after packet loss looked like TCP's backoff. A plain drain on loopback reproduced them,
  and each node's byte rates showed the overloaded buddy.
- Double billing first appeared during a stall of the host's disk. Freezing etcd before the creates did not
  reproduce it; freezing it under a steady flow of creates did.
- Running ten scenarios beside the full-size ones stalled the host for up to 1.4 s, and 20 of them missed the 3 s.

The kernel had no `netem`, so loss is a random drop rule of nftables, and delay and reordering are not covered.

## The repeat after the last fixes

The node, the router, failure detection, the etcd client, stream writing and `previous_response_id` had all changed.
Every scenario ran again with unchanged checks, on 4 to 13 CPUs of its own, each batch on the newest commit of its time.

| Commit | Scenarios | Events | Violations |
|---|---|---|---|
| a5b5c8b | The APIs, caching, eviction, losses of replicas and of etcd | 1,178,666 | 0 |
| 4bee63c | `NetworkFaults`, `RandomSplits` | 808,676 | **1** |
| 4bee63c | `Partitions`, `OverlappingFaults`, `RollingUpgrade`, `SlowNode` | 364,295 | 0 |
| d5e3b9d | 22 of `Configurations`, `RackLossAtCapacity`, `SimultaneousBlocks`, `FailoverSendsTail`, `RealModel` | 2,032,240 | 0 |
| 20a22ab | The other 6, `LargeLogs`, `Standbys` | 4,212,269 | 0 |
| 20a22ab | `Dense` on loopback, `Large` on a bridge, 20,000 and 60,000 idle sessions | 7,496,421 | 0 |
| 20a22ab | `NetworkFaults/packet_loss` with seeds 2 to 4, to estimate how often it fails | 888,133 | **1** |
| 20a22ab | The four new workloads, 20 times | 3,355,749 | 0, and one mistake of a test |
| 446a827 | The corrected `Disconnects`, 20 times | 1,006,209 | 0 |
| 446a827 | `Dense` on a bridge with TLS, on only 7 CPUs | 11,111,366 | 0 |

Scenarios in which pauses are legal verify their events without counting them. No event was wrong, missing or
duplicated, and no usage record differed. The highest share of the link budget was 89% by the counters and 93% on a bridge.

### A node that loses many packets can exceed 3 s

`NetworkFaults/packet_loss` failed in two of four runs, each time with one of about 27,000 requests.

| Loss at one node | Violation | Host stall | What the logs show |
|---|---|---|---|
| 30% each way | A stream paused for 3.25 s. | 68 ms | The lossy owner replaced two healthy buddies in turn, the second in 2.5 s. It found itself unhealthy 2.4 s after the loss began, and needed another 2.1 s to hand over. |
| 50% inbound | A delete waited 3.79 s for its status. | None | The session was created on that node after the loss had begun. The node found itself unhealthy after 3.3 s. |

### Within the promises, but slow

- `Dense` had longest gaps of 1.43 s, 0.83 s and 0.52 s. The first two came with the crash that follows a freeze of 230 ms.
- On the bridge, that crash gave 2.72 s and 2.48 s. With 16 nodes, one gap without a fault was 2.35 s, 25 requests got
  `directory_unavailable`, and a prompt waited 37 s for its status. Healthy nodes were replaced in 274 sessions, after waits for a CPU.
  Commit, network and CPUs all differed from the first run, so the cause is open.
- Two drains in the agent scenarios of `Configurations` took 25 s and 59 s, and one repair in `LargeLogs/busy_link` 51 s.
- In the table's first seven rows, healthy nodes were replaced in 14 sessions, always after a measured wait for a CPU. Ten of these were proposed by a lossy node.

### New workloads

| Test | Workload and check |
|---|---|
| `ResponseChains` | Concurrent branches, changed instructions and tools, and deletes of the parent during its continuation, through node and rack faults. Each response must equal that of a second cluster without faults or deletes. |
| `Disconnects` | Clients of all three APIs leave before the status, during the prefill, in mid-stream or after a stall. Each turn must be cancelled, and billed for at most 0.5 s more, or 3.5 s near a fault. |
| `Storms` | 1,500 creates and 1,500 deletes, 192 at a time, during the loss of a node, etcd's leader, or a rack with the leader. Deleted IDs are used again. |
| `TwoCrashesAmongIdleSessions` | The second crash follows once the metrics report full protection. Every session must then continue. |

Two guesses were wrong. A chain cannot be compared with its resent history, because the fake models tokenize their
own text differently; the test compares `input_items` with the history, and verifies the resent one separately. And the first
`Disconnects` derived its limit from the turn's whole duration, and reported 28 billed tokens for 26 received. That is within
the documented two: a new owner generates at once, so moves had put the turn ahead of its rate. The limit now starts at the last read.

That limit failed once in 20 runs, when a status was read 0.6 s late, although the turn ended 235 ms after the disconnect. It now
includes the tokens generated before the last read. Timing the end by the usage record instead failed in 13 of 16 subtests: records had
times up to 7 s late, apparently those of the log's write, while their token counts showed a prompt end.

### Review of the fault suite's changed checks

This review read only their descriptions in [the fault suite's entry](fault-suite.md). None relaxes the 3 s after a single fault, or the comparison of events.

| Change | Verdict |
|---|---|
| A stall of any CPU excuses a failover | **Weaker.** On a busy host, almost any failover of a healthy node passes. |
| The dashboard's failed sessions equal the statuses | **Weaker.** A running session that fails without cause passes there, and is left to `TestAllReplicasLost`. |
| An acknowledgement is compared with the longest log of its epoch | **Slightly weaker.** One that is sent after the truncation passes too. |
| `TestSessionAPI/largest` without the race detector; temporary files in `/dev/shm`; `TestInterfaceBudget` with 8 streams; no sampling during a move | The same assertions with **less coverage**: races at a million tokens, a disk's latency, the budget at density outside `-long`, and faults during a move. |
| Blocks may lag by 256 tokens, and evicted ones may be rebuilt | Weaker, as the design requires. The exception for absent blocks trusts the buddy's own report. |
| `TestTurnsOutgrowMemory` permits 33 s | It follows an exception in the guarantees, but a client cannot tell that pause from a failure. |
| Reordered appends, the listener, the slow reader, stopped threads, the allocation count, the drain's exit code, inexact rebuilds | As strict |
| The budget at 100%, and the deleted permissions | Stricter |

One acceptance check had changed too: among duplicate usage records it prefers `session_lost`, as the docs now say. So the
excess tokens of an isolated owner are still logged, and only that rule keeps them off the bill.
