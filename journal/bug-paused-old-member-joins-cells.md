# A paused member of 6a90e0b joined a cluster with several cells

**Found by** an independent model-run check of the operator's tools.

**How it showed.** An old gateway was frozen for 7 s while `tandem cell add` ran. It then registered again, was ready, and answered 404 for every session of the new cell.

**Cause.** The command checked only the registered members, and a process checks the protocols only at its first registration.

**Fix.** The command also refuses while the roster has a member of an earlier release that is gone without a drain. Such entries have no address.

**Cost.** A crashed old member must be upgraded or forgotten first. One that is forgotten, or replaced under a new name, although it still runs can still return, because the old binary cannot change.

**Test.** `TestAddRefusesDepartedMemberOfEarlierRelease` fails without the fix.
