# A damaged coordinator answered before its first comparison

A model-run reading of [the earlier fix](bug-damaged-coordinator.md) found it, and the test below reproduced it.

**Symptom.** Two of three coordinators restart, and one has a damaged database. Whichever became the leader served clients at once. A follower also served if its comparison had merely failed.

**Cause.** A member listened after its first attempt to compare, because the others need its reads for theirs, and nothing else kept clients away.

**Fix.** A member starts suspended, so it answers plain reads but no transaction. A follower resumes once it equals its leader or a majority, and a leader once it equals a majority. A leader that has been confirmed once keeps serving if no side has a majority, as before.

**Cost.** If the only two coordinators that start differ, neither serves until the third returns or the operator restores a snapshot. Coordinators must reach each other's client port. A leader that starts while a member is down serves about a second later than its follower.

**Test.** `TestUnverifiedMemberRefusesTransactions`, which fails without the fix.
