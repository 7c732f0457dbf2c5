# journald dropped usage records

**Found by** a review of the systemd units, and confirmed under systemd 252.

**How it showed.** Of a burst of 70,000 lines from the node's unit, the last never reached the journal.

**Cause.** By default, journald keeps 10,000 lines of a unit in 30 s, times a factor for the free disk space. Usage records are lines of that log, so a busy member's turns went unbilled.

**Fix.** The units of nodes and gateways allow ten million lines a second.

**Wrong guess.** `LogRateLimitIntervalSec=0` looks right, but a unit's 0 selects the default (systemd's issue 22034).

**Cost.** Only the journal's size limits what a member logs.

**Test.** `deploy/test/systemd.sh`.
