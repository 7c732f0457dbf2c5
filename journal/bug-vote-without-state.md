# A standby took over without the sampler's state

**Found by** an independent model-run check of the core, by reading the code. One node froze for 7.5 s, and two others crashed 15 s later. The next turns of 41 and 57 of 6,000 idle sessions then ended normally, but with other tokens than an uninterrupted run. No release has this bug.

**Cause.** The `Append` that ends a standby's vote has no entries, and therefore no engine state. If the owner then decided to keep the standby after all, the new grant repeated that index with the whole checkpoint. The standby kept the first checkpoint of the index, but took the vote. The model of the voting rules has indexes but no checkpoints, so its search could not find this.

**Fix.** After such an `Append`, a grant waits for the next index. Letting the follower replace the checkpoint of an equal index was rejected: its earlier acknowledgement would then pass for that of the grant.

**Cost.** One more `Append` before such a grant.

**Test.** `TestStandbyVotesOnlyWithTheEngineState`.
