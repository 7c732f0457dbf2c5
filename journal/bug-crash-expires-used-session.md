# A crash deleted sessions that were in use

**Found by** an independent, model-run check of the store.

**How it showed.** With `--idle-timeout 30s`, a response that was continued every 2 s and a session whose turn ran for 35 s were both 404 directly after all members had been killed.

**Cause.** A node stores the time of the last use only when it evicts a session. Gateways took the time of the last object for it.

**Fix.** A chain whose residency was never closed counts as in use, until a gateway has found it without nodes and has written that. [One expiry](one-expiry.md) has the options and the cost. The sweep also deleted a resident session if its last object was damaged and old. It now asks the cell first.

**Tests.** `TestCrashStartsIdleTimeoutOfResidentSession`, `TestLostResidencyExpires` and `TestSweepChecksOpenResidenciesOnRequest`.
