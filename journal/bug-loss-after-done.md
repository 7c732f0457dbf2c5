# Two crashes just after a turn lost the session

**Found by** `TestRequestsRaceDoubleFaults/crashes`, in one CI run. A client had its `done` event about 3 ms before owner and buddy were killed, and its next turn got `session_lost`.

**Cause.** The owner released `done` and only then granted the standby its vote. After a short turn with a long input, the grant also waited up to 250 ms for the standby's next batch. A standby that a move had made a learner got no vote until the move ended.

**Fix.** The `done` event waits until the standby has acknowledged its vote (rule 26). A standby that was replaced during the turn is first entered in the record, which the first version of the fix had missed. The turn's end sends the standby's batch at once, and a learner gets the vote too. Unstored turns do not wait, because their session is only a cache.

The wait must not turn a standby's fault into a stalled stream, above all without etcd's quorum. It ends in four ways:

| End | Why |
|---|---|
| The standby has failed or is draining. | The owner releases the event before it seals for that standby's replacement, which needs etcd. |
| Half of the owner's lease has passed since the last commit, if the grant has left. | From the grant on, a silent standby prevents the renewal of the lease. The grant is ahead of the event anyway, so a standby that is only slow still gets it. |
| 250 ms have passed since the turn's end, and the record does not name the standby. | The swap may never be answered. |
| 500 ms have passed since the turn's end. | The standby may be copying a long log behind a repair. The first version waited a second, which is more than the 750 ms that the simulator allows a stream during a drain. |

So a session can still be lost if owner and buddy crash while its standby is absent, failed or over 500 ms behind, or is new and etcd takes over 250 ms to record it. It then has only two copies, for which the requirements permit the error, as did 6a90e0b for every session.

That remainder has no fix. To survive, the turn must be on a third node that the record names. If no third node gets packets, or etcd has no quorum to name one, `done` could only wait until that fault ends. But one failed node or link may pause a stream for at most 3 s, and healthy streams must continue without a quorum. Any bounded wait leaves the same case behind its bound. `TestIdleSessionSurvivesWithLateStandby` shows both forms, and is expected to fail.

**Rejected.** A grant within the `Append` that has the `done` event saves a round trip. But that `Append` could not commit without the standby, so its crash would hold the event until etcd has a quorum.

**The changed check.** The acceptance test had excused this loss for 10 ms after `done`. That allowance is removed. Another excused every turn that ended after the crash had begun, however short. It now applies only to a turn that took 100 ms, because no wait for a vote ends sooner.

**Cost.** The `done` event of a stored or keyed turn takes two or three more round trips between nodes, and at most 500 ms while its standby lags. Tokens do not wait.

**Tests.** `TestSessionSurvivesTwoCrashesAfterDone` crashes both members as the event arrives, also with packet loss and with an input that the standby has to fetch. `TestDoneWaitsForReplacedStandby` crashes the standby first. `TestFailedStandbyDoesNotHoldDone` fails the standby at each phase of the turn's end, without etcd.
