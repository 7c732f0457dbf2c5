# Live blocks and the link budget

> **Replaced** by [core-redesign.md](core-redesign.md): followers request blocks, and no token waits for one.

## Blocks that complete together

A token that completes a block now waits while the last second is 96% full on either node. Alone, that would stop the last of 50 such streams for 2.5 s (computed), so an unpaced turn also starts with a random number of extra steps. The busiest second fell from 184% to 67% of the budget, and throughput rose from 444 to 509 tokens a second (measured, one run each: `tandem bench --nodes 4 --streams 200 --token-rate 0 --block-size 1048576 --link-gbps 2 --prompt-tokens 1 --max-tokens 100 --stagger 0`). With `--token-rate 5 --streams 140` the busiest second was 100.3%, probably on a buddy, which can ask its owners to wait only after the blocks have arrived.

The wait had three gaps. A step was admitted before the previous step's blocks had been sent and charged. A turn's first token counted as having waited long enough. And in the scan's fixed order the last streams waited for 2 s and then went together; the longest wait now goes first. The table counts the seeds with a second above the budget (simulated, 0.05 Gbit/s, unpaced, 16 KiB blocks).

| Turns | Before | After |
|---|---|---|
| 50 on 2 nodes, 16 ms apart, logs of 1% of the budget | 4 of 20 | 0 of 20 |
| 90 on 2 nodes, every first token completes a block | 6 of 40 with only the order unfixed | 0 of 40 |
| The same with 100 | 20 of 20 | 4 of 40 |
| 100 on 4 nodes, 8 ms apart, logs of 1% | 7 of 20 | 6 of 20, all on a buddy |
| 200 on 4 nodes, every first token completes a block | 20 of 20 | 20 of 20, 19 of them first on a buddy |

A buddy with several owners would have to grant room for live blocks in advance, which is not built. The independent check still saw up to 109% with 1 MiB blocks. So each owner now also spaces a stream's tokens by its buddy's budget divided by the streams that the buddy backs, which needs no feedback. With 64 KiB blocks, `--link-gbps 2` and 200 unpaced streams, the longest gap fell from 772 to 184 ms and throughput rose from 16,800 to 17,900 tokens a second (measured, one run each, busy machine).

That was not enough for 1 MiB blocks, where one block is 4% of a second's budget. The scenario `unpaced_large_blocks` of the acceptance suite, measured on a busy machine:

| Version | Runs that passed | Busiest second | Longest gap |
|---|---|---|---|
| Tokens spaced; blocks wait for a congested buddy | 1 of 2 | 101% | 2.07 s |
| A shorter wait for the buddy than for the node's own budget | 1 of 3 | 113% | 1.76 s |
| Blocks spaced for each pair, at their mean interval; the congestion flag only for a full second | 2 of 4 | 101% | 3.58 s |
| That spacing at the peak rate, room for one block from each owner, and 0.3 s at most after a reconfiguration | 6 of 6 | 92% | 2.16 s |

The congestion flag had itself gathered the streams at their block boundaries and released them together. Spacing at the mean interval made a queue at full utilization.

## The excess after a freeze

The independent check still saw a node receive 113%, 1.6 to 2.6 s after another was frozen. We ran `unpaced_large_blocks` 18 times with a log of every received block, three or four clusters at a time on two cores. No run exceeded the budget, so the cause is inferred from the peaks (measured).

- The guess that a woken node counts its backlog was wrong. The freeze lasts 3.5 s, so the node was still frozen, and after waking it received at most 42%.
- The busiest second after the freeze was on a survivor in all 18 runs, at up to 93%, mostly 1.5 to 3.2 s after the freeze.
- In 13 runs, owners sent up to 10 blocks during the freeze without room for them: 0.3 s after the takeover, or 2 s after a stream's last token. Those were the two time limits on a token's wait. Five such blocks within one step are 21% of the budget.

The limits could not simply go. A survivor backed 67 streams on a link of 24 blocks a second, so one block from each takes over 3 s.

## Offers

| Option | Verdict |
|---|---|
| Divide a buddy's budget among its owners by their streams, without messages | Shares move between owners within a second, and repair still has to guess what they will use. Not built. |
| A buddy grants credits before the token is generated | Exact, but credits need expiry, return and recovery after a loss. One idle credit for each of 96 partners is more than a budget of large blocks. Not built. |
| The owner offers a block that has no room, and the buddy requests it | Chosen. Requests already have tickets, retries and pacing on both nodes. |
| Offer every block | One more round trip for every 16th token, also at the defaults. Not built. |

An owner still pushes while its buddy has room for one block from *every* stream that it backs, because a stream can push only one before an `Ack` brings the congestion flag. Where that burst is at most 11% of the budget, as at the defaults, it fits on top of paced traffic and nothing changes. Admission bounds the burst to 1.5 budgets, which bounds the wait.

That replaced the three time limits, the spacing of blocks for each pair, the peak rate, the sorting of waiting streams, the count of unsent blocks, and the room for one block from each owner.

The price is admission. `unpaced_large_blocks` now runs about 105 of its 200 clients at a time (computed) and refuses the others; the link is full either way. A bound of 1.25 budgets would have refused the fleet simulator's default load, whose blocks are 16 times larger.

`TestSimultaneousBlocksKeepBudget` has 40 cases: 60 to 200 turns on 2 or 4 nodes, token rates 0, 2, 5 and 17, and no fault, a crash or a freeze (simulated).

| Version | Runs that failed | Longest pause |
|---|---|---|
| Before | 156 of 400: 153 over a buddy's budget, 3 with a pause above 3 s | Above 3 s |
| Offers; a stream generates up to 16 tokens while its block waits | 1 of 120, a pause | 3.03 s |
| A stream waits with its block | 5 of 600: 3 at 101%, 2 pauses | 3.03 s |
| Spaced tokens go at ticks, and so share frames | 7 of 1,200, at 100.2% | 2.52 s |
| The limit for small bursts falls from 21% to 11%, and a large burst counts for another second | 0 of 1,200, but 2 pauses in 480 further runs with faults | 3.04 s |
| An offer keeps its position until its block arrives; a resuming stream goes first; limit 93% | 0 of 1,600 | 2.67 s |

Mistakes:

- A stream that ran ahead reached its next block as soon as the last had passed, so all streams were always in the queue, and every gap was a whole cycle.
- When streams ended, the rest counted as a small burst and pushed into a second that the large one had filled.
- An offer left the queue while its owner was suspected. After a short freeze it waited as an input block, behind all live ones.
- The limit of 96% was meant for rare bursts. Large bursts beside a repair reach it all the time, and packet headers add up to 6.9%.

A woken owner neither pushes nor serves requests until the peer has echoed a frame from after the stall, because that peer has stopped keeping room for it. The same holds after a suspicion: in 1 of 2,000 seeds of `TestOfferedBlocksSurviveFaults`, requests that a partition had delayed were served into a full second (102%). Counting from the start of the suspicion did not fix that, because the cut was one-way at first.

`unpaced_large_blocks` (measured):

| Version | Three clusters on five cores, 3 runs: longest gap | Three to five clusters on two cores: gaps above 3 s |
|---|---|---|
| Before | 2.01 to 3.96 s | 0 of 18 runs |
| Offers | 0.98 to 1.06 s | 2 of 16 |
| Offers, and a random factor in the spacing of a turn's first block | 0.68 to 1.00 s | 1 of 15 |

The busiest second with offers was 92.6%. The three long gaps (3.16 to 3.23 s) were in runs where engine steps starved for over 500 ms and healthy nodes were replaced. The refused clients' retries and steps with many blocks may add to that starvation; we did not separate the two. Removing the random extra steps without a substitute had been a mistake.

At the default proportions nothing changed (measured on 32 quiet cores, 3 alternating runs, with other changes between the two commits): `tandem bench --nodes 8 --streams 1200 --block-size 4096 --link-gbps 0.625 --fault kill,pause --faults 3` paused 55 to 103 ms for a crash before and 52 to 100 ms after, and 262 to 263 against 253 to 269 ms for a freeze.

## A drain on a busy link

`drain_on_busy_link` drains one of 4 nodes with 80 streams on 7.5 MB/s, and took 120.17 s. Each stream takes *g* = 2.24% of the budget, and its session grows at that rate while it waits for its copy. An owner with a spare share *s* copies a session of age *t* in *t g* / (*s* − *g*), so *n* copies end at age *t* (*s* / (*s* − *g*))^*n*. The drain starts at *t* = 17.5 s (computed):

| Owner | *s* | *n* | Drain |
|---|---|---|---|
| Even loads of 26.7 streams, the whole budget | 40% | 13.3 | 20 s |
| Even loads, paced at 88% | 28% | 13.3 | 36 s |
| 30 streams, paced at 78%, as measured in a slow run | 10% | 13.3 | Over 5 minutes |

The duration is exponential in the load, so three small losses were enough:

1. Paced traffic left 10% of the budget free for bursts, because one block is 0.9% of it. Offers need no such room.
2. Handovers left the owners with 24, 26 and 30 streams. An owner now hands turns to buddies that run fewer.
3. A window of 2% of the budget was one block for each source, so a copy stopped for a round trip after every block. Up to 8 blocks are now requested if the last second has room for them.

| Version | Simulated, 4 nodes; 8 nodes with 25 streams | Measured, four clusters on two cores, two runs |
|---|---|---|
| Before | 59.6 s; 74.6 s | |
| 1 | 49.5 s; 42.2 s | 103 s, over 120 s |
| 1 and 2 | 39.0 s; 34.3 s | 71 s, 99 s |
| The same with the limit of 93% | 41.0 s; 31.0 s | 67 s, 74 s |
| 1, 2 and 3 | | 37 s, 64 s |

The simulated figures are from `go run ./internal/testtools/sim/fleet -nodes 4 -racks 4 -streams 20 -context 700 -token-scale 1 -link-gbps 0.6 restart`. The measured ones have a resolution of 3 s. With one core for each cluster, the drain took 87 s and twice over 120 s before, and 39, 42 and 42 s after.

The draining node has every block and sends nothing. Learners that requested their blocks from it would add a fourth sender without streams. That was [built later](repair-times.md).

## A priority inversion

The independent check saw a planned move stall healthy streams for 10.7 s, and failovers take 3.7 s on one node. We first suspected missing standbys. A print of the meter showed instead that the node's last second stayed at 96% for 15 s. Requests are served in order, so the repair requests ahead of a live block's went at its priority. That kept the second full, so every live block was offered, and the state sustained itself. Logs need the second below 91%, and none passed, not even the 64 bytes of a handover.

Such requests are now refused unless they have room themselves, and the receiver repeats them. A prepare without entries no longer waits at all. `TestOfferedBlocksLeaveRoomForLogs` failed for 4 of 10 seeds before; with two nodes it never did, because a single receiver limits itself.

A block above a third of a second's budget now admits no stream. The check had found that one above 96% waited for ever.

## Outstanding requests

Six of about 200,000 seeds exceeded a receiver's budget by up to 2%, all with blocks of 2.6% of it. Eight requested blocks were then a fifth of a second's budget. Logs were admitted into the same room, and a partition held back the blocks of a source that was no longer counted. Counting them for logs fixed three seeds, and limiting the window to 70 ms of the budget the rest.
