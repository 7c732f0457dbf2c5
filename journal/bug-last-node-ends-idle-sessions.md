# The last reachable node ended all its idle sessions

**Found by** CI: `TestEndedSessionsStayEnded` failed now and then with 74 sessions that got `protection_lost` after 4 s.

**Cause.** The test cuts off three of four nodes and closes their ports. The fourth took the refusals for [three crashes](bug-final-error-without-proof.md), and ended each session for which it found no buddy. The test usually passed because the harness closed only the connections that those nodes had accepted. Unless the survivor had dialed all three, one of them looked merely silent.

**Fix.** Requiring expired registrations would only have moved the loss from 2 s to 5 s, because these nodes lose etcd too. But ending an idle session helps nobody while no client asks for it, so the last node now keeps it sealed. A gateway's sweep does not count as a client (`Locate.IsSweep`).

**Cost.** Such a session does not expire until a second node returns or a client asks for it.

**Tests.** The harness now closes the connections of both directions. The former code then showed the same loss (73 sessions), and the new code passed 20 of 20 runs. `TestOutdatedViewLosesNoSession` has the deterministic case.
