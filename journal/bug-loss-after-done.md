# Two crashes just after a turn lost the session

**Found by** `TestRequestsRaceDoubleFaults/crashes`, in one CI run. A client had its `done` event about 3 ms before owner and buddy were killed, and its next turn got `session_lost`.

**Cause.** The owner released `done` and only then granted the standby its vote. After a short turn with a long input, the grant also waited up to 250 ms for the standby's next batch. A standby that a move had made a learner got no vote until the move ended.

**Fix.** The `done` event waits until the recorded standby has acknowledged its vote (rule 26). The turn's end sends the standby's batch at once, and a learner gets the vote too. Unstored turns do not wait, because their session is only a cache.

The wait must not turn a standby's fault into a stalled stream, above all without etcd's quorum. It ends in three ways:

| End | Why |
|---|---|
| The standby has failed or is draining. | The owner releases the event before it seals for that standby's replacement, which needs etcd. |
| Half of the owner's lease has passed since the last commit, if the grant has left. | From the grant on, a silent standby prevents the renewal of the lease. The grant is ahead of the event anyway, so a standby that is only slow still gets it. |
| A second has passed since the turn's end. | The standby may be copying a long log behind a repair. |

So a session can still be lost if owner and buddy crash while its standby is absent, failed or over a second behind. It then has only two copies, for which the brief permits the error.

**Rejected.** A grant within the `Append` that has the `done` event saves a round trip. But that `Append` could not commit without the standby, so its crash would hold the event until etcd has a quorum.

**The changed check.** The acceptance test had excused this loss for 10 ms after `done`. That allowance is removed.

**Cost.** The `done` event of a stored or keyed turn takes two or three more round trips between nodes, and at most a second while its standby lags. Tokens do not wait.

**Tests.** `TestSessionSurvivesTwoCrashesAfterDone` crashes both members as the event arrives, also with packet loss and with an input that the standby has to fetch. `TestFailedStandbyDoesNotHoldDone` fails the standby at each phase of the turn's end, without etcd.
