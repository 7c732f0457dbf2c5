# After a rollback, a deleted session returned as failed

**Found by** an independent model-run check of the operator's tools, at first [after a restore](bug-pause-during-second-restore.md). A delete succeeded, and a create with that ID then got 410.

**Cause.** A node that reads a session from before a rollback and finds no record stores a failed one. It could not tell a lost record from one that a client had deleted since.

**Fix.** It stores one only if the key was absent at the revision that recorded the rollback, and only once for each key and generation, which a key below `/tandem/lost/` records.

**Rejected.** A delete that leaves a marker would fail while etcd is over its quota.

**Cost.** One more read and one more key for such a session. A node that reads it after that revision's compaction, at least 3 minutes later, leaves it at 404. An ID that is created and deleted again before any node has read its lost session still returns once as failed.

**Test.** `TestSessionDeletedAfterRollbackStaysDeleted`. `TestIDReusedAfterRollbackStaysDeleted` is expected to fail.
