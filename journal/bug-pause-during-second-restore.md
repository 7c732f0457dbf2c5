# A member that was paused during a second restore ends later sessions

Found by an independent model-run check of the operator tools. One snapshot was restored twice, and all members restarted except a paused gateway. When it resumed, 8 of 8 new streams ended with `session_lost`.

**Cause.** Both restores have one cluster ID, so the gateway records a rollback, and every record before that write reads as lost. The detection of rollbacks introduced this; 6a90e0b does not have it.

**Open, no fix tried.** The gateway cannot tell a second restore from rolled-back volumes, after which a session could get two owners. Test: `TestKnownIssues/pause_during_second_restore`.
