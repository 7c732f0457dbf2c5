# Live blocks and the link budget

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
