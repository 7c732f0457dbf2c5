# A registration could expire just after a slow write

**Found by** CI: `TestResumedOnlyMemberEndsNoRegistration` ended 6 of 40 registrations under the race detector, beside five other packages.

**How it showed.** With the package on too few cores, the write that confirms a late renewal took 2-5 s. The client then slept for its whole interval of 1 s, although its lease had run meanwhile. The failed run had no log, so this cause is inferred from the reproduction.

**Cause.** The interval counted from the end of an attempt, not from its start. The package also needed three times the CPU under the detector, since each new coordinator [pads its log](bug-leader-panics-in-new-cluster.md): 343 s against 110 s, in one run each.

**Fix.** The interval counts from the start. That gains at most 1 s, so it does not help a process that lacks CPU for longer. CI therefore also runs this package alone under the race detector, six tests at a time. With all at once, other tests of it timed out too. The test is unchanged.

**Cost.** A slow etcd gets renewals at their usual rate, instead of a lower one.

**Test.** `TestSlowRenewalIsFollowedAtOnce`.
