# A longer path counted as an overload

> **Replaced** by [overload.md](overload.md): round trips no longer decide a refusal.

**Found by** an independent model-run check of the core. It was a regression of the [refusal of new sessions at a saturated gateway](bug-saturated-gateway.md).

**How it showed.** The round trip between a gateway and its nodes rose from about 0 to a constant 280 ms. The idle cluster answered every create with 503 for 80 s, and the gateway stayed ready.

**Cause.** Any round trip of 200 ms above the baseline counted as a queue, and the baseline rises by only 1 ms a second.

**Fix.** A queue grows with the gateway's calls, and a path does not. The gateway remembers the number of calls at which the round trip was last within 25 ms of its minimum. If it has become slow without more calls, or stays slow with an eighth fewer, it is a plateau. After 2 s on it, the calls may grow by an eighth, or by 8, every 2 s. That would lengthen a queue of 200 ms by 25 ms, which stops the growth. A round trip of 600 ms, at which streams lose events, always refuses.

Each row is one simulated run, in which a gateway that needs 1 ms for a message is offered 40 streams a second.

| Rule | Admitted | Pause of 3 s |
|---|---|---|
| Before | 193 | No |
| No baseline, and a limit of 450 ms | 355 | Yes |
| No baseline, and a limit of 400 ms | 313 | Yes |
| Admit everything while the round trip is constant | 297 | No |
| The same, in steps | 235 to 263 | No |
| The same, unless more calls have caused the delay | 193 | No |

**Rejected.** The kernel's round trip would tell a path from a busy process, but not behind a proxy or tunnel.

**Wrong guess:** that each echo is a round trip. A node echoes a frame without a ping only with its next frame, which made an idle path of 280 ms look like 430 ms. The gateway now confirms such a sample with a ping.

**Cost.** A gateway that suddenly loses CPU, and whose round trips are then constant within 25 ms, admits one more step and replaces the calls that end. After a path has become longer, creates are refused for about 3 s, and bursts beyond one step until the baseline has followed. If the calls grew by over a step while it became longer, the refusal [lasts longer](bug-held-baseline-refuses-sessions.md).

**The opposite error.** The experiments showed that the baseline also followed a real queue. A gateway that was offered one more stream each second kept admitting some, and its streams paused for over 3 s after 90 s. The baseline no longer rises in the first 30 s in which all sessions are refused.

**Tests.** `TestLongerPathAdmitsSessions`, `TestGraduallySaturatedGatewayRefusesSessions` and `TestBacklogMeterFollowsOnlyPath`. `TestLongerPathWithMoreCallsIsNoBacklog` is expected to fail.
