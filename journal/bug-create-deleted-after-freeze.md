# A create gets a final 404 after its gateway was frozen

**Found by** an independent model-run check of the billing fixes. Still open. 6a90e0b does not have it.

**How it shows.** A gateway is frozen for longer than `--abandon-timeout` between the acceptance of a create and its confirmation. After the thaw the create gets 404 `session_deleted`, although no client has deleted anything.

**Likely cause.** The owner cancels and erases the unconfirmed turn, and its session expires. The router turns that absence into 503 only for an unstored turn whose reader was last confirmed over a second ago.

**Failed attempts.** Applying that rule also to a stored turn without events whose reply needed a confirmation left the 404. So did adding every unanswered create of a session whose ID the gateway has chosen. Neither was kept.

**Not tried.** The time of that confirmation comes from the link's latest echo, which may be newer than a reply that waited through the freeze. A request without a stream and without a key could also treat any absence before its first event as retryable, because no client has its ID.

**Test.** `create_after_frozen_gateway` in `TestKnownIssues`, which is expected to fail.
