# The data directory's stamp is wrong across releases

Found by an independent model-run check of the operator tools. Release 6a90e0b neither writes nor reads `member/stamp`.

**A backup from before the upgrade voted** when it was copied in place, because the current stamp survived the copy. 12 of 12 streams ended with `session_lost`. Now an `origin` that was modified before its creation counts as a copy, which covers `cp -a` (`TestOnlyMemberRefusesBackupWithoutStamp`). A copy without modification times still votes (`TestKnownIssues/backup_before_upgrade`).

**Open, no fix tried.** After an upgrade, a downgrade, a move of the data and a second upgrade, the moved stamp makes the latest data count as a copy (`TestKnownIssues/move_after_downgrade`).

The first version of the test ran `cp`, and parallel tests failed in 1 of 30 runs with "address already in use". The inferred cause: a forked process holds all listeners until its exec, and a joining coordinator reopens its peer port at once. The package's tests now copy within the process.
