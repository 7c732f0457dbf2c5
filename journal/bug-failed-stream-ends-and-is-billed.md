# A stream that had failed ran to its end, and was billed

**Found by** the model-run checker of clients' records, after it was changed to [the rule of one bill](deferred-bills.md).

**How it showed.** A node crashed while etcd was frozen. A streamed message got 28 of 30 tokens and then `session_unavailable`. When etcd returned, the turn was billed in full.

**Cause.** After the failover, the turn generated its last tokens before the gateway's erase arrived.

**Fix.** After an outage of 5 s, which is below the gateway's timeout, a turn that cannot be resumed generates only once its reader has returned.

**Still open.** If a follower fails instead, the owner can append the last few tokens and `done` before it seals, and the failover commits them. Deferring the bill of each stream would cover that, but a crash of its gateway at the end would then make a received answer free.

**Cost.** One round trip after such an outage.

**Tests.** `TestTurnThatItsGatewayHasFailedIsFree`, and `TestFailedStreamThatEndsWithoutItsBuddyIsFree`, which is expected to fail.
