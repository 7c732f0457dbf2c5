# Three voters

## Problem

In 369a5d5, only the owner and the buddy acknowledged a running turn. The standby had a [vote](voting-standby.md) between turns, which the owner granted and withdrew, and which the standby could resign for memory. Two crashes during a turn lost the session, and so did two crashes while the standby was late. The vote took five rules, and caused many of the bugs in this journal.

## Decision

Every node in the record acknowledges every `Append`, and any of them may take over. Blocks are a separate matter: each follower has a block policy, and only a buddy's blocks delay tokens. A failover resumes with the two remaining nodes. The next third node first copies the log as a *spare*, without a vote, and a planned move then adds it to the record.

The record lists both followers in `Buddies`. An owner of 369a5d5 waits for every node in that field, so no mix of versions has a voter that its owner ignores. Using the `Standby` field would have forked streams.

| Rejected | Why |
|---|---|
| Commit with two of three | The two that have a token can be the two that fail. |
| Add the third node in the failover's swap | A running turn would pause for the copy of its log. Idle sessions do so, because no client waits. |
| Ignore the vote that an owner of 369a5d5 grants | Built first. Idle sessions of such owners were lost to two crashes, in 2 of 2 test runs. The follower's half of the vote remains in `granted_vote.go` until protocol 4 is dropped. |

## Checks

A model with three appends, a planned move and arbitrary suspicion has 210,506 states and no violation. Each of seven weakened rules has one. The simulator accepts `session_lost` only when all voters have failed.

## What failed

All of these were found in the simulator.

- **Two racks.** Three nodes on two racks always leave one rack with a single voter. After the loss of the other, that node must copy the whole log before its next token. No placement of three avoids this. Once a node's exposed logs exceed half a second of its link budget, they get a fourth copy without a vote beside it.
- **A spare's log waited 60 to 110 s** behind the repair of blocks from the same source. It now has its own lane.
- **Wrong guess: a returning member needs no special case.** It has most of the blocks, and without the preference they were all copied again.
- **A standby without blocks won the takeover** of an idle session from its buddy. The second follower now yields to the first.
- **Fallback candidates stayed suspected**, because nobody watched them. A node with at most three usable partners now does.
- **Copies caused failovers on slow hosts.** [copy-congestion.md](copy-congestion.md) has the window that ended them.

## Cost

- A running session takes two swaps after a fault instead of one: the failover, and the move that adds its third node.
- A create copies its log twice before the first token.
- A stream needs 4% more link at 4 KiB of blocks a token, and 15% more at the simulator's 1 KiB (computed). Three simulations that fill the link got that much more of it.
- The third log cannot be evicted.
- A standby's crash stops a running turn while etcd has no quorum.

Dense was measured in three alternating runs of each version on an idle machine with 32 cores. No run lost a token or failed over from a healthy node.

| | 369a5d5 | Three voters |
|---|---|---|
| Longest gap after a kill, ms | 55 to 66 | 62 to 72 |
| Longest gap after a rack's kill, ms | 61 to 91 | 89 to 104 |
| Longest gap after a pause, ms | 165 to 172 | 166 to 182 |
| Longest gap in a drain, ms | 46 to 51 | 50 to 57 |
| Failovers for each kill | 297 to 311 | 438 to 452 |
| Exit of a drained node, ms | 587 to 702 | 944 to 1,322 |
| CPU for each token, µs | 66 to 68 | 68 to 71 |

The goal was an unchanged longest gap, and it is about 10 ms longer. The likely cause is that sessions that lose their standby now swap too. Their streams are paused like the others, so a different order of the swaps would not help. All sessions have three voters again after 1.5 to 2.2 s, because the [background queue](background-queue.md) restarts slowly after a failure.

The first version (98a08bb) added 1,031 lines to `node` and `protocol` and deleted 1,237, without tests. The core shrank less than planned: spares, the fourth copy and mixed clusters took most of what the vote had freed.
