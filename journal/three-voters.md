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

All but the last were found in the simulator.

- **Two racks.** Three nodes on two racks always leave one rack with a single voter. After the loss of the other, that node must copy the whole log before its next token. No placement of three avoids this. Once a node's exposed logs exceed half a second of its link budget, they get a fourth copy without a vote beside it.
- **A spare's log waited 60 to 110 s** behind the repair of blocks from the same source. It now has its own lane.
- **Wrong guess: a returning member needs no special case.** It has most of the blocks, and without the preference they were all copied again.
- **A standby without blocks won the takeover** of an idle session from its buddy. The second follower now yields to the first.
- **Fallback candidates stayed suspected**, because nobody watched them. A node with at most three usable partners now does.
- **Copies caused failovers on slow hosts.** [copy-congestion.md](copy-congestion.md) has the window that ended them.
- **The third voter waited 12 to 18 s** after a freeze on Large, whose nodes are almost full. A move for memory started first, and needs all blocks. It now waits for the third voter. In one run at an eighth of the size, full protection then returned after 2 s instead of 38 s.

## Cost

- A running session takes two swaps after a fault instead of one: the failover, and the move that adds its third node.
- A create copies its log twice before the first token.
- A stream needs 4% more link at 4 KiB of blocks a token, and 15% more at the simulator's 1 KiB (computed). Three simulations that fill the link got that much more of it. With blocks of a few bytes it needs twice as much, so the scenario `smallest_blocks_slow_link` got twice the link.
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

The simulator shows the same where etcd is the bottleneck. Its Zone is a fifth of the real one: 48 nodes in 6 racks, 75 sessions a node, and 2,000 requests a second to etcd. The figures are for three seeds.

| One rack fails | 369a5d5 | Three voters |
|---|---|---|
| Sessions that fail over | 1,129 to 1,229 | 1,731 to 1,924 |
| Swaps | 1,129 to 1,229 | 3,462 to 3,848 |
| Longest gap after a crash, ms | 603 to 644 | 892 to 985 |
| The same after a power loss that includes etcd's leader, ms | 1,208 to 1,250 | 1,511 to 1,592 |
| Three complete copies after a crash, s | 2.5 to 2.7 | 2.9 to 3.0 |

The gap grows with the number of failovers, by about half. To avoid that, an owner would have to continue without its standby before the swap. A falsely suspected standby could then win the swap with an older log, so we did not build it.

For lossy paths, 12 simulated nodes ran 120 streams for 6 s. Each cell has the range of the longest gap in eight seeds, and their total of swaps.

| Retransmitted | 369a5d5 | Three voters |
|---|---|---|
| 5% on one link | 87 to 300 ms, 2 | 96 to 334 ms, 6 |
| 30% on one link | 235 to 882 ms, 17 | 467 to 1,036 ms, 80 |
| 5% at one node | 158 to 234 ms, 205 | 160 to 221 ms, 517 |
| 30% at one node | 562 to 1,136 ms, 171 | 444 to 765 ms, 490 |

The first version (98a08bb) added 1,031 lines to `node` and `protocol` and deleted 1,237, without tests. The core shrank less than planned: spares, the fourth copy and mixed clusters took most of what the vote had freed.
