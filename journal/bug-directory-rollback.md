# A directory that went backwards forked streams

**Found by** independent model-run checks of the docs' caveats and of the operator's tools.

**Symptom.** A coordinator got its earlier files back and formed a quorum with one that had been down. 7 of 12 sessions then had two owners with different tokens under the same event IDs. Newer sessions gave 404 or `session_deleted`. A second restore of one snapshot gave `session_deleted` too.

**Cause.** A copy was recognized only by the creation time of `member/`, which a copy in place keeps. Members recognized a reset only by a new cluster ID. That ID also survived the deletion of `member/`, because the bootstrap token stayed beside it.

**Fix.**

1. A running coordinator replaces `member/stamp` every second with a file that holds its own creation time. An earlier stamp matches in no copy, so that coordinator joins as a new member and nothing is lost. The token is deleted once etcd has started.
2. A volume snapshot keeps creation times. So each client compares every linearizable response with the highest revision that it had before the request. If it is behind, the client increments `/tandem/rollback`, which every such request reads. Records created before that write read as `session_lost` on all members, including those that missed the lost writes. Members register again, which makes nodes read their records, and those reads store the missing ones as failed.
3. A coordinator that is ahead of its leader, or lacks the leader's `/tandem/rollback`, discards its data and joins again. Raft never replaces a committed entry, so it would serve its own history.

A request that a peer forwards to etcd now carries the same evidence. Its answer used to lack it, so after any reset it meant `session_deleted`.

A false alarm would end every session, and etcd has served stale linearizable reads before 3.6.9. So a read that is behind counts only if a write confirms it.

**Rejected.** Waiting for all coordinators at each start keeps two of three from recovering. Mixing the counter into the records' cluster ID would make the previous release read all new records as failed.

**Later writes hid the rollback.** Once they had made up for the lost revisions, no member noticed, and two owners could stream until their sessions ended. Now each transaction with a put also stores a random `/tandem/rollback/head`, and each linearizable request reads it. A client keeps the latest value with its version, which [replaces the revision](bug-damaged-coordinator.md) as the measure of progress. If a response comes from another connection, member or raft term and has a later head, the client first reads the head of its own version. Another value proves another history. So every reader is a witness, also with an external etcd.

- The first version took the head as that of the response's revision. `TestChangesOfEndpointAreNoRollback` got false alarms from it: a coordinator merges transactions into one revision, so a read can precede a put of the same revision. The wrong guess was that only writes are merged; the probes of a write were too. The revision is now only a hint in a search by version.
- A read at an earlier revision inside each write was rejected, because a compaction would fail the whole merged entry.
- A marker for each raft term or start was rejected, because a write can get ahead of it.

**What remains.** Until one witness reaches etcd, a member that missed the lost writes could swap. Such swaps [now wait](hold-swaps-after-restart.md) for all registered members.

A witness has no evidence if it returns only after its revision was overtaken and compacted, at least 3 minutes later, or if the only lost writes were deletes or those of the previous release. A session whose record is gone gives 404 until one of its nodes has read it. Members of the previous release ignore both keys.

**Cost.** One more get in each linearizable request, one more put in each raft entry, one more read after a change of endpoint or leader, batches of 59 instead of 61, and one small synchronous write a second on each coordinator. A coordinator of 6a90e0b cannot merge transactions that put the head, and runs them one by one.

**Tests.** `TestMemberWithLostDataDoesNotVote/overwritten`, `TestRollbackFailsEveryEarlierSession`, `TestRollbackIsFoundAfterLaterWrites`, `TestReaderFindsRollbackAfterLaterWrites`, `TestWriteDoesNotHideRollbackOfOneRevision`, `TestStaleReadIsNoRollback`, `TestForwardedReadTellsResetFromDeletion`, `TestMemberAheadOfItsLeaderRejoins`, `TestDeletingOnlyMemberDirectoriesChangesClusterID`.
