# A copy of `member/` or a truncated log still voted

**Found by** an independent model-run check of the operator's tools. With a lagging peer, such a coordinator formed a quorum that lacked a committed write.

**Cause.** A missing `origin` meant that the operator had declared the data current. The stamp recorded only the creation times of the log's files.

**Fix.** An empty file `started` lies beside `origin`. If both are missing and `member/` has a stamp, it is a copy: the coordinator writes an `origin` that says so, which the operator can still delete. The stamp also has the name and size of the last log file, which etcd allocates in advance and never shortens while it runs.

**Rejected.** The raft index in the stamp would also reveal a zeroed end. But a leader can apply an entry before its own disk has it, so a power failure could make intact members refuse their data.

**Cost.** A coordinator that is killed while etcd trims a torn write at its start joins as a new member. A copy of 6a90e0b's `member/` has no stamp, and equals the result of its restore. A log whose end was zeroed counts as a [rolled-back volume](bug-directory-rollback.md).

**Tests.** `TestMemberWithLostDataDoesNotVote/{without_origin,truncated_log}`, `TestDeletingOriginAcceptsMovedMemberDirectory`.
