# The data directory's stamp is wrong across releases

Found by an independent model-run check of the operator tools. Release 6a90e0b neither writes nor reads `member/stamp`.

**A backup from before the upgrade voted** when it was copied in place, because the current stamp survived the copy. 12 of 12 streams ended with `session_lost`. Now an `origin` that was modified before its creation counts as a copy, which covers `cp -a` (`TestOnlyMemberRefusesBackupWithoutStamp`). For a copy without modification times, the stamp also holds the modification time of `origin` and the creation times of the write-ahead log's files. Overwriting changes the first, replacing the second, and a run of 6a90e0b does neither (`TestOnlyMemberRefusesBackupWithoutTimes`, `TestFixedIssues/backup_before_upgrade`). A copy that also deletes the stamp, as `rsync -r --delete` does, cannot be told from the data of 6a90e0b, and counts as a [rolled-back volume](bug-directory-rollback.md).

Storing raft's applied index in the stamp was rejected: a wrong comparison with the disk after a power failure would keep all coordinators from starting.

**The latest data counted as a copy** after an upgrade, a downgrade, a move and a second upgrade, because the stamp had moved too. The stamp now names its `member/` directory by creation time. If `origin` accepts another, the stamp is ignored (`TestFixedIssues/move_after_downgrade`). Neither fix has a cost.

The first version of the test ran `cp`, and parallel tests failed in 1 of 30 runs with "address already in use". The inferred cause: a forked process holds all listeners until its exec, and a joining coordinator reopens its peer port at once. The package's tests now copy within the process.
