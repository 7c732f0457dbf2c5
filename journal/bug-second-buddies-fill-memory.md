# Second buddies took the memory that sole survivors needed

**Found by** an independent model-run check of replication and admission.

**How it showed.** With `--buddies 2`, two crashes in a full cluster ended 2 to 4 of 54 sessions, while 25 others had three copies. It is a race, and one later run of four rounds on the unfixed code did not show it.

**Cause.** Adding a second buddy had the priority of a failover, and so could fill all of `--memory`.

**Fix.** It has a priority of its own, which leaves half of the reserve for repair to failovers. With two buddies, admission also requires that two copies of each session fit after the loss of the two largest nodes.

**Failed attempt.** Leaving the whole reserve let a full cluster restore no second buddy at all, and new sessions would have competed with them for each freed byte.

**Cost.** After a failure in a cluster whose memory is full, some sessions keep one buddy and report `protection: repairing` until memory is free. A node of the previous release treats the priority as that of a new turn.

**Tests.** `TestSecondBuddiesLeaveMemoryForFailovers` checks the free memory, because the simulator's failovers won the race in all of 60 runs. `TestAdmittedTurnsSurviveCrash` has the case of unequal nodes.
