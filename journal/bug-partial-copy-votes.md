# A copy of `member/` or a truncated log still voted

**Found by** an independent model-run check of the operator's tools. With a lagging peer, such a coordinator formed a quorum that lacked a committed write.

**Cause.** A missing `origin` meant that the operator had declared the data current. The stamp recorded only the creation times of the log's files.

**Fix.** An empty file `started` lies beside `origin`. If both are missing and `member/` has a stamp, it is a copy: the coordinator writes an `origin` that says so, which the operator can still delete. The stamp also has the name and size of the last log file, which etcd allocates in advance and never shortens while it runs.

**Rejected.** The raft index in the stamp would also reveal a zeroed end. But a leader can apply an entry before its own disk has it, so a power failure could make intact members refuse their data.

**Regression.** etcd shortens and extends that file at each start, so a SIGKILL at that moment made intact data look truncated. We had judged the window negligible; a second check hit it at the first attempt. The size is now cleared before etcd starts (`TestInterruptedStartIsNoTruncation`).

**A copy from 6a90e0b** has no stamp, and we first took it for equal to the result of a restore. But a restore writes raft term 1, and every election a higher one. So a `member/` with a higher term and none of `origin`, `started` and `token` beside it is a copy too. 6a90e0b keeps its `token`, so its whole directory is still accepted after a move and the deletion of `origin`. A coordinator that waits to join writes an `origin`, so that its own token accepts no copy. An upgrade in place has `origin`, and takes none of these paths. A cluster's only coordinator has no vote to misuse, and accepts such a copy as before.

**Cost.** 6a90e0b has no `token` in a cluster that was restored or that 4db5984 started. If such a directory is moved and upgraded in one step, it counts as a copy. If that is so for a majority, they wait and log that `origin` must be deleted again. A log whose end was zeroed counts as a [rolled-back volume](bug-directory-rollback.md).

**Tests.** `TestMemberWithLostDataDoesNotVote/{without_origin,truncated_log}`, `TestDeletingOriginAcceptsMovedMemberDirectory`. `TestCopyWithoutStampDoesNotVote` failed without the fix, and `TestDataOfEarlierReleaseVotes` guards the upgrade.
