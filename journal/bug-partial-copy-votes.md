# A copy of `member/` or a truncated log still voted

**Found by** an independent model-run check of the operator's tools. With a lagging peer, such a coordinator formed a quorum that lacked a committed write.

**Cause.** A missing `origin` meant that the operator had declared the data current. The stamp recorded only the creation times of the log's files.

**Fix.** An empty file `started` lies beside `origin`. If both are missing and `member/` has a stamp, it is a copy: the coordinator writes an `origin` that says so, which the operator can still delete. The stamp also has the name and size of the last log file, which etcd allocates in advance and never shortens while it runs.

**Rejected.** The raft index in the stamp would also reveal a zeroed end. But a leader can apply an entry before its own disk has it, so a power failure could make intact members refuse their data.

**Regression.** etcd shortens and extends that file at each start, so a SIGKILL at that moment made intact data look truncated. We had judged the window negligible; a second check hit it at the first attempt. The size is now cleared before etcd starts (`TestInterruptedStartIsNoTruncation`).

**Cost.** A copy of 6a90e0b's `member/` has no stamp, and equals the result of its restore. A log whose end was zeroed counts as a [rolled-back volume](bug-directory-rollback.md).

**Tests.** `TestMemberWithLostDataDoesNotVote/{without_origin,truncated_log}`, `TestDeletingOriginAcceptsMovedMemberDirectory`. `TestCopyWithoutStampDoesNotVote` is expected to fail.
