# A voting standby

Replaced by [three-voters.md](three-voters.md).

The first version is d795148. [background-queue.md](background-queue.md) has the queue that came with it.

## Problem

A rack's loss with idle sessions paused streams for 21 s. By reading, each of 200 survivors starts 128 repairs at once, more than etcd serves in a second, and each false suspicion adds a node's idle sessions.

## The vote

The record names the standby. Once an idle log is committed, the owner grants a vote, and commits wait for the standby until it acknowledges an `Append` without one. An idle session replaces a silent member only after 5 s.

A search of a model with six appends found no violation in 2,404,520 states, and found one for each of five weakened rules. One looks harmless: ending a grant when the standby says that it has no vote. A grant in transit then restores it. In the simulator, all 120 idle sessions survived the crash, power loss or freeze of two of six nodes.

| Rejected without building | Why |
|---|---|
| Leave the standby out of the record | A gateway would have to ask every node before `session_lost`. |
| End the vote at every request | Polling the status would leave a session without it. |
| Grant the vote with the `done` event | A silent standby would delay that event. |

## What failed

All of these were found in the simulator.

- A standby that held a dead proposer's proposal never denied the session, so 10 of 3,000 seeds did not recover.
- A batch, which has the committed length, followed an uncommitted renewal of the vote. The owner then ended the vote with a checkpoint shorter than the standby's, which never applied it, and the next turn waited forever. A standby with a vote now gets no batches.
- A planned move took any acknowledged index as proof that its target knew of its new role. A voting standby acknowledges indexes too, so 13 of 100,000 seeds swapped in a node without blocks.
- A standby for which a gateway had once asked never checked whether its dead owner's session still existed, and leaked it.
- `TestFleet` waited for idle sessions to leave a node that was cut off for 3 s. They now stay on purpose.

With real processes, a turn waited 3.3 s for a standby that lacked 32 bytes of the log. It had a vote, and fetched them at the priority of repair, behind a whole context. A standby for which a commit waits now has a voter's priority. That fix was too narrow: three turns later waited 2.6 to 3 s for their status. By our reading, a move had made their standbys learners, which keep the vote and must fetch the next input. They now have that priority too.

**The model missed a fork.** Three of 200,000 seeds left blocks on a node. Its standby had taken over, deleted the session and forgotten it. When the former owner returned and repeated its `Follow`, the node became its standby again and acknowledged, so the former members could commit. In the model, nodes never forget. A `Follow` now says that a vote was granted, and a node without the role rejects it, as a buddy always did.

**A turn's end is not one instant.** In 1 of 25 runs of `TestRequestsRaceDoubleFaults`, a client got its `done` event 1 ms after both members had crashed, and the session was lost. The vote had not left the owner. This follows from the last rejected option above, so the test now treats a turn that ends after the crash as running at it.

## What it gains

In the simulator, two simultaneous failures end no idle session, and a freeze of 3 s causes no request to etcd. On 126 nodes on separate machines (62a2fb3, one run), a rack's crash with 630,000 idle sessions spread its 44,000 swaps over 11 s, during which no stream paused for longer than in the failover itself. The price is a swap for each session whose standby is lost: 6a90e0b needed 27,000 to 34,000 swaps for the same fault.
