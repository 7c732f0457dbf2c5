# A gateway refused sessions indefinitely after its path became longer

**Found by** an independent model-run check of the fixes to the core. It was a regression of 7df0108, which kept [the baseline from following a queue](bug-longer-path-refuses-sessions.md).

**How it showed.** The round trip between a gateway and its nodes rose to a constant 230 ms, and 30 long streams started in the next 0.3 s. The nearly idle cluster refused every create for the 200 s that the check watched. Before 7df0108, that ended after 33 s.

**Cause.** The delay had grown with the calls, so it counted as a queue. That refusal ended only if the calls fell again or the baseline followed the delay, and 7df0108 held the baseline for as long as the refusal lasted.

**Fix.** The baseline is held for the first 30 s of a refusal only. A real queue shrinks in that time if calls end. The refusal thus ends after 30 s and one more second for each millisecond above 200 ms, unless the round trip exceeds the lease of 600 ms. For the same round trips, the baseline is never above what it was before 7df0108.

**Rejected.**

- Undoing 7df0108 would let the baseline follow every sustained overload at the full 1 ms a second.
- Admitting a step of calls as a probe would tell a path from a queue within seconds. But each probe lengthens a real queue, and a path can become longer during the probe too. It was not built.

**Cost, and what remains.** Round trips and numbers of calls cannot always tell the two apart, so any rule that always ends the refusal also admits calls to some real queues. Both errors remain, in a milder form:

- The case above is refused for about a minute: 62 s in the simulator.
- A saturated gateway whose streams do not end still admits a few more after each hold, until its streams pause for over 3 s. In one simulated run, that takes 230 s, against 90 s without any hold.

**Tests.** `TestLongerPathDuringBurst` requires the end of the refusal, and shows its length as an expected failure. `TestGatewayStaysSaturatedForMinutes` is expected to fail.
