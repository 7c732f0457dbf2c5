# A member that was paused during a second restore ends later sessions

Found by an independent model-run check of the operator tools. One snapshot was restored twice, and all members restarted except a paused gateway. When it resumed, 8 of 8 new streams ended with `session_lost`.

**Cause.** Both restores have one cluster ID, so the gateway records a rollback, and every record before that write reads as lost. The detection of rollbacks introduced this; 6a90e0b does not have it.

**Fix.** A restore leaves the file `member/restored`. Before it serves, a coordinator with that file starts a new generation, unless the cluster has passed the snapshot's revision. Generations are now the time in milliseconds, or the previous one plus 1 if that is higher. So the second restore has a higher one than the first, and the paused member sees a reset that is already recorded. With a clock that went back, it records one as before.

**Rejected.** A random cluster ID for each restore needs an agreement among the restored coordinators before they have a cluster, or all three of them.

**Cost.** One write after a restore. At first, nodes also stored every session that the snapshot lacks as failed, which let a slow node block a deleted ID again. Now they do that only if the cluster ID has stayed, as before. If volumes were rolled back instead, and the only witness returns late, it still ends the sessions that started since: it cannot tell where the histories part.

**Tests.** `TestSecondRestoreEndsOnlyEarlierSessions`, `TestFixedIssues/pause_during_second_restore`.
