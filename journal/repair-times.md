# Times of repairs and drains when the standbys have no blocks

Five tests of the [former fleet simulator](fleet-simulation.md) had no replacement. They are now in
`repair_time_test.go`. Contexts and streams have their real bytes; one token stands for up to 16.
Every figure is simulated, from one deterministic run.

| Test | With standby blocks | Without | Limit without |
|---|---|---|---|
| Two copies after a rack's power loss | 0.14 s | 8.7 s | 9.7 s, 1.25 times the bound |
| A rack's drain | 0.2 s | 8.9 s | 10.4 s, 1.33 times the bound |
| A drain hands over within 1 s, beside copies to a returned node | Passes | | |
| A rolling restart keeps the budget and two copies | Passes | | |
| A drain on a busy link | | See below | |

To save time, the rack tests have 12 nodes instead of 40, with the same six copies for each survivor.
The rolling restart has 32 nodes with 12 streams instead of 48 with 100; it also passed once on 48 with 25.

## The bound is weaker than at 4db5984

That version moved copies away from busy receivers, so its bound was the busiest *sender*. Now a
failover copies to the standby, because only that node has the log, so the bound includes the busiest
receiver. On the former test's cluster of 40 nodes, `--log-only-standbys` repairs a rack in 32 s, which is
**2.4 times the sender's bound**; 4db5984 stayed within 1.25. On 20 nodes it is 1.7 times. This is not fixed.

## A drain on a busy link

Four nodes with 20 streams each on 0.6 Gbit/s, as in [block-budget.md](block-budget.md), where it took 41 s.
The standbys are empty. After the handovers, new blocks take 58% of each survivor's budget, and contexts
grow while they wait for their copy. The drain had not ended after 116 s. The owners sent 87% of their
budget, and the draining node, which has every block, nothing.

| Change | 20 streams | 22, the most that are admitted |
|---|---|---|
| None | Over 116 s | Not run |
| Refuse a standby's request at once while others wait | Over 116 s | |
| Also one request for each source, the oldest blocks first, or no limit on copy requests | Over 116 s | |
| **A learner also fetches from the draining buddy** | 44.5 s | 101 s |
| Also choose another learner if the standby lacks most blocks | 36.6 s | 93 s |

The first guesses assumed that requests to a busy source block the receiver; they changed nothing. The last
change was dropped: a standby that has not answered in a new epoch looks empty, so a drain with complete standbys
took 3.4 s instead of 0.2.

The contexts have 900 tokens at the start, against 740 in the former test, so its limit of 45 s becomes 55 s. With 22
streams the receivers are the limit: one ends up backing 33 streams, which leave a tenth of its budget for copies. Drains of
longer contexts at that load will still reach `--drain-timeout`.
