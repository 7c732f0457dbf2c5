# A saturated link starved repair

**Found by** `TestOverload/link`, in which a session stayed without a standby for over 15 s after a rack's loss.

**Cause.** A failover admits its buddies beyond the link's limit. One survivor then backed three streams on a link for two, and their new blocks took its whole budget. They precede a spare's log and a buddy's older blocks, so those waited until a turn ended: in the simulator, a spare had none of a 674-byte log after 20 s. A rule for that case existed: on a saturated link, new blocks take turns with repair. But a node applied it only to engines without pacing or with snapshots.

Rebalancing then made it worse. It gave such a session a learner, and no standby joins during a move.

**Fix.** Every node checks for saturation. Rebalancing copies no session that awaits its third voter, like the other optional moves.

All figures are simulated, with the test's cluster and one seed a run:

| Option | One buddy: no third voter after 20 s | Two buddies: not repaired after 20 s | Cost |
|---|---|---|---|
| Before | 74 of 150 | 1 of 150 | |
| A spare's log has the priority of a running turn's | 0 of 150 | 1 of 150 | Not kept. Such logs [delayed new sessions](copy-congestion.md#the-size-of-a-request-for-a-log), and older blocks still starve. |
| Saturated above the admitted streams, 86% of the rate | 0 of 500 | 0 of 500 | Not kept. Learners count as streams, so `TestDrainOnBusyLink` paused a stream for 763 ms. |
| **Saturated above the whole rate** | 0 of 400 after 3 s | 0 of 400 after 3 s | The streams of such a node slow down during its repair. |

Engines without pacing, and those with snapshots, keep the lower threshold, because their traffic is an estimate.

**Wrong guess.** A trace of real processes had been read as a spare that had the log and was not proposed. In the simulator, every such spare lacked it.

**Tests.** `TestRackLossOnFullLinkIsRepaired` and `TestThirdVoterPrecedesRebalanceCopy`. `TestOverload/link` tolerates no missing standby any more.
