# After a rollback, a deleted session returned as failed

**Found by** an independent model-run check of the operator's tools, at first [after a restore](bug-pause-during-second-restore.md). A delete succeeded, and a create with that ID then got 410.

**Cause.** A node that reads a session from before a rollback and finds no record stores a failed one. It could not tell a lost record from one that a client had deleted since.

**Fix.** It stores one only if the key was absent at the revision that recorded the rollback, and only once for each key and generation, which a key below `/tandem/lost/` records.

An ID that was created and deleted again before any node had read its lost session still returned. So each create now stores that key too, in its own transaction, until the revision that recorded the rollback is compacted. After that, no node stores a failed record. A create [succeeds only in the generation that its node knows](bug-create-during-restore.md), so it cannot miss the mark.

**Rejected.** A delete that leaves a marker would fail while etcd is over its quota. A watch from the rollback's revision would show the deletion without any mark, but etcd blocks all writes while it replays its history, and every node would ask for that at once.

**Cost.** One more read and one more key for such a session. A node that reads it after that revision's compaction, at least 3 minutes later, leaves it at 404. For 3 to 6 minutes after a restore or rollback, each create stores a second, empty key, and each node makes one more read every 10 s. Nodes of 6a90e0b store no mark.

**Test.** `TestSessionDeletedAfterRollbackStaysDeleted`. `TestIDReusedAfterRollbackStaysDeleted` failed without the creates' marks, and `TestCreatesStoreMarksOnlyUntilCompaction` bounds their cost.
