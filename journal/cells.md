# Cells

## Problem

Under one etcd, a rack's 12,000 swaps paused streams for 1.5 s, and for 4.0 s with a frozen leader. The same code on 126 nodes lost a rack in under 0.3 s. So the fleet is divided into cells of that size, which must still be one cluster to clients. [Cells](../docs/cells.md) has the resulting rules.

All figures below come from three cores of a busy, shared machine.

## A client's own ID

Two gateways can race for an ID with different models while a cell is added. These options were compared by argument, and only the last was built.

| Option | Verdict |
|---|---|
| The session always runs in the cell that its hash selects | That cell may be full or lack the model, and sessions cannot move when the hash changes. |
| One cell keeps all IDs | It brings back the single etcd. |
| Ask every cell | Any dead cell stops all creates, and reads do not exclude a race. |
| Claim two of three homes | It would survive a dead home, at three times the writes. |
| Check every home that the ID ever had, and move nothing | Cell 0 is in every chain. |
| One home, with pointers | No further write for a session in its home. Creates need that one cell. |

A pointer is a failed record with one more field. So it competes with a node's put-if-absent for the same key, and the nodes' session code did not change.

Deleting a pointer is the hard part, because a paused gateway may still create under it. A timeout is not safe. One counter for each cell would invalidate everyone's creates at each refusal, just when the cell is overloaded. A claim key in the target costs two more writes. The pointer instead carries one of its gateway's permits, which anyone can already revoke.

For a change of the list, waiting for every gateway's acknowledgement was rejected: a frozen gateway would block the command. Each create carries the list's version instead, and etcd compares it. A 404 costs one more read for the same reason, even with one cell.

Review found two faults in the first design. A create under a pointer in a *former* home could race with the deletion of that pointer's copy, so such a pointer now only replays. And an ID that named a joining cell got 404 from a gateway that did not know the cell yet, so only active cells run sessions.

The routing is sequential code that waits only in an interface, and the simulator runs it as coroutines. Its cells are models, not the real nodes. 20,000 schedules found no violation in 12 s. The five mutants fail at seeds 0 to 22.

## Load

A bound against the least loaded cell would send all new conversations to an empty cell: 2,700 a second, where 170 are normal (computed). A bound against the mean alone lets one cell starve, since 15 cells at 105% leave 25% for the last. So a conversation compares the first two cells of its hash, and two random ones only if both exceed the mean.

`go test ./internal/testtools/sim/cellsim -v -cells N` sends all traffic from one tenant with one system prompt, at 150 turns a node. It has real prefix indexes, but one gateway and exact loads.

| Cells | Highest load / lowest | Cells searched for a later turn | Time for a request, with the indexes |
|---|---|---|---|
| 3 | 1.03 | 2.0 | 12 µs |
| 16 | 1.03 | 2.1 | 19 µs |
| 80 | 1.05 | 3.0 | 66 µs |
| 16, equal first turns | 1.06 | all | 76 µs |

Every later turn found its conversation. The last row was 2.2 at first: with equal first turns each new conversation looks like a branch, and branches had only the bound against the mean. Cells with equally long prefixes now share them by load.

## A failed cell

Three cells of three nodes and three coordinators, two gateways, 30 streams and about 80 new chats a second. One cell's processes were stopped for 3 s, once each. No request failed.

| Stopped | Longest request | Of those that began after 1 s | Longest gap in other cells |
|---|---|---|---|
| Nothing | 22 ms | 17 ms | 62 ms |
| Two coordinators | 714 ms | 28 ms | 62 ms |
| All nodes | 417 ms | 17 ms | 43 ms |
| Everything | 713 ms | 23 ms | 40 ms |

### IDs that only have to be random

The Go client and the load generator choose a random ID so that a retry is safe. That made a third of their creates wait for one failed cell of three.

| Option | Verdict |
|---|---|
| Omit the ID | A lost answer leaves a second session, which runs and is billed. |
| The gateway substitutes a generated ID while the home is down | The same, during each outage. |
| The client draws another ID after `directory_unavailable` | That refusal takes a second or more, because a replay must look for the session first. |
| **The client marks an ID that no attempt can have used, and the gateway refuses it at once** | One more round trip for one create in N. After a lost answer the client keeps its ID, and waits. |

In `TestGeneratedIDsAvoidAFailedCell`, 24 creates that start with the fault all end within 0.77 to 1.06 s, and the next 24 within 25 to 66 ms. An `Idempotency-Key` has no such option: the SDK repeats the same key, and only the home knows whether it was used. No SDK sends one by default.

### What tests with real processes found

- A gateway refused to write to a cell's etcd until it had registered there, a guard for failing lost sessions. But a cell is a home as soon as it is listed, so creates got 503 while a cell was added, in about one run of ten on busy cores. The simulator's cells have no registrations. Pointers are now exempt.
- That fix left 2 failures in 48 runs. A request that had begun with one list of cells found no client for a cell that the next list had removed, and reported an outage. It now starts another round.
- `tandem cell add` stored only the endpoints of cell 0 that it was given. With one of three, other cells' gateways depended on that coordinator.
- Status reported another engine in one cell as a fault, although nodes pair only within a cell.
- A create that moved to another cell was closed as if its client had left, so a node that accepted it later was told to bill it. This was found by reading.
- After a turn of one token, the next request on another gateway sometimes missed the cache (3 of 13 runs of a test). We blamed the hint, which was not acknowledged, and at first lengthened the tests' turns. Most misses came from a cell's health report instead, which was up to 50 ms old. [Both are fixed](prefix-lookup.md#a-turn-that-overtakes-its-hint), and the tests use one token again.
- A gateway that finishes 90 short turns a second never saw a tenant's 12 streams on another gateway. That is the [known weakness](quotas.md#what-remains) of quotas, with any number of cells.

With real processes, two gateways and 360 streams, of which 80% had one tenant and system prompt, three cells got 119, 120 and 121.

## What limits 10,000 nodes

The only gateway of an idle local cluster:

| Cells | Nodes | Cores | Memory |
|---|---|---|---|
| 1 | 64 | 0.014 | 37 MiB |
| 16 | 64 | 0.059 | 43 MiB |
| 80 | 160 | 0.114 | 67 MiB |

That is about 3 millicores for a cell and 0.2 for a watched node. The last row ran on saturated cores, so it is too low. A gateway watches at least 16 nodes in each cell, so 80 idle cells should cost 0.5 cores.

`TestOneGatewayServesManyCells`, which [fan-in.md](fan-in.md) has replaced, simulates the full size: a real router for each cell, and 125 nodes in each that speak the real link protocol and send 40 tokens a second for each stream. The fleet has a gateway for every 3,000 streams. It has no sockets, TLS or HTTP, and the times are from one run on a busy machine.

| Cells | Idle: connections; frames/s | 3,000 streams: connections | Frames/s, for 120,000 tokens/s | Cores in the routers |
|---|---|---|---|---|
| 1 | 62; 248 | 125 | 5,700 | 0.04 |
| 16 | 256; 1,024 | 1,891 | 71,700 | 0.17 |
| 80 | 1,280; 5,120 | 5,184 | 127,500 | 0.25 |

**Wrong guess:** we had argued that a gateway needs a connection to each of 10,000 nodes, and that this limit comes first. But its streams bound the connections, at an owner and a buddy each, and most of the loss of shared frames has happened by 16 cells. From there, five times the nodes cost 1.8 times the frames, and no more after that.

What does grow without a bound is gateways times cells. These figures are computed, for 500 gateways and 80 cells:

- **Each cell's etcd** serves all 500 gateways, against 125 nodes: their registrations, watches and 1,700 quorum probes a second. A restart of all gateways is 1,000 changes of the membership, each sent to 625 members, in every cell. We expect this limit first. It would need gateways that serve only some cells.
- **A node** has a connection from about 250 gateways, against 95 with 100 gateways. Its peers among the nodes do not change.
- **Misses.** A history that no cell can continue costs two lookups in every cell: 160 messages.
- **Usage.** With API keys, each gateway decodes up to 3,200 reports a second.
- **Membership.** A change in one cell rebuilds the transport's index of all nodes.

## The coordinator's patches

They were written for 2,000 clients on one etcd. A first comparison, of crashes only, showed no gain from any, but left out the frozen leader and overload. So each was switched off alone, in three alternating rounds of:

```sh
GOGC=400 fleetbench -members 250 -records 60000 -start-rate 170 -scatter-width 32 -rack-nodes 3 \
  -overload-clients 19000 -silent -repeats 1 -scenarios rack,rack,killed-leader,frozen-leader,overload
```

Before the overload, each run also lost a rack of 40 nodes, with and without a frozen leader. The three coordinators and all clients shared four cores of a machine at a load average of 20 to 40, with etcd's data in memory. Figures are the range in ms. The last two rows are a second series.

| Switched off | 900 swaps | Leader killed | Leader frozen | 12,000 swaps | Leader frozen | Overload: median failover | Creates a second |
|---|---|---|---|---|---|---|---|
| Nothing | 58 to 109 | 160 to 228 | 437 to 656 | 715 to 1,075 | 1,047 to 1,097 | 205 to 281 | 3,800 to 12,800 |
| Priorities and merged writes | 82 to 152 | 186 to 225 | 395 to 446 | 569 to 736 | 800 to 1,018 | **534 to 717** | 10,300 to 12,800 |
| The election after a refused connection | | **431 to 614** | | | | | |
| The pacer of reads | 79 to 132 | 209 to 281 | 387 to 621 | 663 to 798 | 879 to 1,063 | 185 to 206 | 13,600 to 16,800 |
| The limit on renewals | 60 to 98 | 139 to 225 | 353 to 633 | 511 to 736 | 863 to 1,006 | 105 to 204 | 12,700 to 24,700 |
| gRPC's workers and static windows | 82 to 171 | 176 to 200 | 365 to 599 | 614 to 953 | 910 to 1,126 | 149 to 188 | 9,900 to 14,900 |
| Nothing | 82 to 195 | 199 to 203 | 369 to 604 | 549 to 1,329 | 856 to 1,249 | 140 to 246 | 13,800 to 16,600 |
| The last three together | 83 to 160 | 231 to 358 | 382 to 422 | 705 to 865 | 918 to 1,204 | 195 to 236 | 12,800 to 14,800 |

**The pacer, the limit on renewals and the gRPC tuning are deleted.** Their effect is within the noise, and every loss of the leader took one election without them. The killed leader may be an exception, by 30 ms or more in the last row. A cluster that still has thousands of nodes on one etcd should keep its coordinators until it has been divided.

The others stay:

- Priorities gain nothing for a rack, but make a failover under overload about three times as fast.
- The early election saves about 250 ms at any size.
- The 50 ms between a compaction's steps are one setting. With 630,000 records, the median failover of a node took 44 to 48 ms, against 53 to 60 ms with etcd's default, and the 99th percentile of starts 30 to 72 ms against 56 to 189.
- The expiry of leases and the peers' write timeout correct faults that do not depend on the size, and were not measured. Neither was the client's batching.

In 4 of the 21 runs, 1 to 14 registrations expired while over 140,000 sessions were deleted at once. Three of those had every patch. We did not find out whether etcd or the benchmark's one process was late.

## One ID in two cells

An independent check saw a request run in two cells, just after its gateway's restart. Until it has read the list of cells, a gateway knows only cell 0. It took a pointer to an unknown cell for one to a removed cell, and deleted it. The directory refuses a write under an outdated list, but that condition is absent for version 0. The simulator missed this because its gateways always start with a list. A gateway without one now deletes no pointer.

## Ninety minutes with two cells

`benchmarks/soak.sh` ran two cells of four nodes on two cores of a busy machine, some commits before 558822b, with 47 streams on four APIs and 182 faults. It verified 10.2 million tokens in 85,376 turns. The longest gap was 845 ms, during a frozen rack with etcd's leader, and 16 sessions failed over from healthy nodes.

Goroutines and the nodes' resident memory were flat. Heaps were not: a gateway's grew from 7.5 to 15.6 MB, and a node's from 11.9 to 15.3 MB. A profile points to the gateway's index of request IDs, which stops at 65,536 entries, after about two hours of this load. The node's growth slowed at the end, and its cause is unknown.

## A search that crashed its gateway

In one run of `TestCellWithoutQuorum`, a gateway panicked. A search for a cached conversation is a call without a handler, and it shares its route with the other calls for its key. The answer to one of their directory reads ended it with a reply. Every end of a search now passes on what it has found so far. The simulator runs no searches, so it could not find this.
