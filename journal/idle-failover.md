# The failover of 100,000 idle sessions

> **Partly replaced** by [voting-standby.md](voting-standby.md) and [background-queue.md](background-queue.md): an idle session's repair is no longer urgent, and one queue paces it.

## Problem

`go test ./test -run TestIdleSessions/two -long -v` runs 5 nodes with 100,000 idle sessions and 750
streams of 100,000 tokens, with 64-byte blocks. Two nodes crash 10 s apart, so 40,000 and then
50,000 sessions need a failover. The goal is every log on two nodes within 5 s.

The first crash was repaired in 4.2 s, but the second took 23 s. A survivor's round trips exceeded
100 ms for so long that it found itself unhealthy, and started to hand over all its sessions. Its
peers then replaced it as a silent buddy 25,000 times. In a second run, two nodes also reported a
stuck engine.

## Causes

1. Tokens and heartbeats queued behind the messages of 1,024 changes on each node, for 0.2 to 0.8 s.
2. The sweep reviewed 64 sessions whenever one change had ended. Those that found no capacity
   polled every 250 ms, so soon the whole backlog did. Timers took 520 of the 1,570 ms for which a
   profile shows the node's lock held.

## Options

All runs were on a VM of 32 cores that other work overloaded, one run a row. "Pinned" means that the
whole cluster, etcd and the clients had priority on 8 cores. The delayed tokens are one survivor's
share with a commit delay above 100 ms, from its start until the second repair.

| Changes at once | Waiting sessions | Machine | Repair, s | Delayed tokens | Chain of handovers |
|---|---|---|---|---|---|
| 1,024 | Poll | Load average 60 | 4.2 and 23.4 | | Yes |
| 1,024 | Poll | 86 | 4.2 and over 8 | 47% | Yes |
| 128 | Poll | 160 | 15.8 and over 14 | 25% | No |
| 256 | Poll | 97 | 9.1 and 15.9 | 30% | No |
| 256 | Queue | 180; a node got a fifth of a core | 30.2 and over 10 | 18% | Yes |
| 256 | Queue | Pinned | 5.0 and 6.8, by the nodes' logs | 7% | No |
| 256 | Queue | Pinned | 6.7 and 10.4 | | No |
| 1,024 | Queue | Pinned | 6.5 and 9.6 | 36% | No, but 539 false failovers |

The rows that are not pinned say more about the machine than about the options, and the queue's own
gain was not measured on equal terms.

## Decision

A session that finds no capacity waits in a queue, and 256 changes run at once. More do not
finish sooner, because the work is bound by CPU: about 250 µs under the lock for each failover.
In both complete runs no session was lost and every token was right. The longest gaps were 253
and 344 ms.

That missed the goal of 5 s on 8 cores. A node that is starved of CPU can still find itself
unhealthy during a repair.

## Standbys last

Idle sessions now select their new standbys only once few others lack a second copy, and directory
results reach the state machine in batches instead of on a goroutine each. With `tandem bench
--workload dense --nodes 5 --streams 500 --idle-sessions 100000`, at raised priority on all 32 cores,
the first crash's 40,000 failovers took 2.0 s instead of 3.4 s, and the second's 49,000 took 3.8 s.
These are single runs.

## A collapse after the failovers

`tandem bench --workload dense --nodes 4 --racks 4 --streams 360 --idle-sessions 100000 --fault kill`
once paused streams for **6.9 s**, with 10,778 failovers of healthy nodes. It began when the last idle
session had its second copy. "Standbys last" had three faults:

1. Its 30,000 waiting sessions polled, and each change of a peer reset their delay to 250 ms.
2. Once they could, they all selected a standby, with no limit. The receivers then polled for the logs.
3. A slice of reviews was due 1 ms after the *start* of the last. It also grew with the number of active
   sessions. So once a slice took longer than that, one ran after every frame.

Standbys now wait in a second queue behind the changes, and those without any log count against the same
limit. Active sessions have timers of their own, and the gap follows the *end* of a slice.

Each cell is one run on 14 cores of a shared machine.

| Code | Longest gap, ms | Two copies, s | Standbys, s |
|---|---|---|---|
| Before | 6,873 | 14.4 | 24.1 |
| The queue and the gap | 99 | 3.8 | 7.2 |
| 96 changes at once instead of 256 | 125 | 4.3 | 5.5 |
| **128 changes, and 1, 4 or 8 processors** | 68, 70 | 3.7, 3.4 | 6.7, 6.2 |

With 96 changes, most seconds had gaps of 33 to 49 ms instead of 50 to 99. The rest were garbage
collections of 200 ms on two or three processors, of which Go then interrupts each in turn. With four it
dedicates one.

**Wrong guess:** fewer changes alone would do. Before the fix, three runs on an idle machine paused for
337, 187 and 408 ms with 256, and for 117, 126 and 935 ms with 48. Those took 5.5 to 7.3 s for two copies.
