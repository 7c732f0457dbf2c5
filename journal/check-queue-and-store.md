# An independent check of the queue and the store

This check was model-run, by a model that had written none of the code. Its client, its copy of the fake engine and its checker are outside the repository.

## Method

186 clients of four tenants overloaded eight nodes of five to eight slots, in two cells with three gateways, six coordinators and TLS. They mixed all tiers and APIs, with stored, keyed and background requests, disconnects, cancels and deletes. `--queue-timeout` was 8 s and `--resident-timeout` 6 s. The store was a mock of S3 with one endpoint for each member, and in one run a directory.

Nodes, gateways and coordinators were killed or frozen, and nodes and gateways drained, with at most two nodes at once. The store refused requests, applied them late or lost its replies, for all members or for one. 86 of the 129 faults began while the selected node had a paused turn.

The checker compares the tokens with its own engine, and each turn with the usage records and with a later read. For the hybrid layout it generates interrupted turns again instead. In the compatible APIs, `fake-random` can only be compared with retries and reads. It also looks for deleted inputs in the store, and for slots, quotas and queue entries that remain after the load. It rejected all 14 kinds of falsified records.

## Results

| Run | Faults | Completed turns | Longest pause, without `flex` and log protection | Cores |
|---|---|---|---|---|
| Mixed faults, two runs | 50 | 17,013 | 4.1 s | Starved |
| Hybrid layout, two buddies, 12 MiB | 21 | 5,147 | 3.5 s | Starved |
| A link of 20 Mbit/s | 7 | 3,340 | 9.2 s | Starved |
| 20 kills of the cluster, directory | 20 | 2,274 | 3.9 s | Starved |
| Mixed faults | 44 | 11,939 | 0.8 s, and 1.4 s after two faults | Calm |
| A link of 20 Mbit/s | 7 | 2,809 | 0.4 s, and 1.1 s after two faults | Calm |
| 20 kills of the cluster, S3 | 20 | 4,316 | 0.4 s | Calm |

Pauses during a gateway's freeze or without quorum are excluded. The starved runs shared four cores with compilers and simulations. Their gateways fell seconds behind, often without any failover, so 43 disconnects also took effect late, and two streams ended with `session_unavailable`. No calm run had any of that.

No run had a gap, a duplicate, a fork, a stuck turn or a leak, and none lost a turn to two failures. After the kills of the cluster, all 2,999 confirmed stored turns that were not deleted were read, and 2,216 reads of deleted ones got 404.

| Finding | Outcome |
|---|---|
| A new stored response got 500 `name_stored`, twice. Only its own earlier attempt can have left those objects. | It is now a 503. The cause was inferred, not reproduced. |
| A turn that is cancelled before its start is stored is free, with the tokens that ran ahead: five turns, of up to 29 tokens. | Open. Billing such a turn would also bill clients that got only a 503. |
| Kills of the cluster left eight stored turns free, and billed 12 keyed unstored requests twice. | Documented. The bill follows the write, and such a key is only in memory. |
| In the calm run with mixed faults, 72 of 11,468 requests got their status 1 to 13 s after `--queue-timeout`. | The queue awaits an attempt that is in progress. |
| On the slow link, repairs lasted over a minute while the overload did. | Not examined. They ended after the load. |

## Simulator

Of 14,000 new seeds from 940000000, four failed, all with the queue.

- Three exceeded the takeover headroom by one slot, and pass since a reservation keeps its tier across an epoch.
- In one, a buddy listed a turn with log protection as `repairing`, because it lacked blocks. The fix also made the listed seed 921000262 pass.

The store's seed 17768 is harmless. A drain counts a new buddy as complete, because its whole context of seven blocks is within the 256 tokens that may be in transit. The next turn then reports `repairing` while the last blocks arrive.
