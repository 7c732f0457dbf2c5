# The order and pace of repair

Five faults of the [background queue](background-queue.md) and the copier, each found by a test that failed.

## The pacer yielded to load that it did not cause

On four busy cores, `TestIdleSessions` took 6.3 and 11.6 s to repair 2,000 idle sessions after each of two crashes, against a limit of 5 s. The logs showed about 40 failovers a second on each node. etcd answered in 50 to 60 ms because of other processes, so the rate stayed at its minimum, which is meant for 200 nodes. A third of those failovers only replaced a standby.

The repairs of idle sessions on all nodes together are now guaranteed 1,000 jobs a second, and from 50 nodes on nothing changes. We first guaranteed that to all jobs, and the copies for new standbys then caused 17 false failovers in `TestRackLossOnSlowHosts`. A failed standby is replaced after the failed owners and buddies. Neither change was measured alone.

A floor of one job in progress on each node was rejected on paper: at 60 ms a swap, it is slower than the minimum rate.

## A source served all receivers alike

After a rack's loss, the node with the most to receive got 62 of its 103 MB/s for three seconds, because its sources were saturated and answered in order of arrival. It then finished alone. The table has the repair's time over its lower bound, in 16 simulated layouts of 12 nodes.

| Order at the source | Median | Worst |
|---|---|---|
| Arrival, at 6a90e0b | 1.13 | 1.22 |
| Arrival, with the voting standby | 1.13 | 1.35 |
| Largest backlog first | 1.12 | 1.37 |
| The same, but no request is passed after 100 ms | 1.12 | 1.18 |

In the third row, a request at the end of a queue never reached its head, and so was not even refused. Its sender took the connection for stalled, and the owner replaced that buddy.

## A standby's old Ack passed for a learner's

A move took any acknowledged index as proof that its target knew of its new role. A voting standby acknowledges indexes too, and one that keeps only the log reports that it wants no blocks. A drain then swapped it in without them. The move now waits for an index from after the change of role.

## A prefix copy was abandoned for a slower prefill

A copy had to reach a quarter of the link budget. With 4 KiB blocks that is over 100,000 tokens a second, so a busy machine abandoned the copies, and `TestPopularPrefix` prefilled 105,155 tokens for a prefix of 20,000. A copy now also continues while it exceeds 8,192 tokens a second.

## A standby without memory counted as failed

A voting standby that runs out of memory resigns, and only a new epoch ends its vote. That epoch was reported as `standby_silent`, so `TestEviction` and `TestMemoryFullOfLogs` found dozens of failovers from healthy nodes. It also made the resigned node the preferred next standby. It is now a move with the cause `standby`.
