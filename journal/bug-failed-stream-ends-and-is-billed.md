# A stream that had failed ran to its end, and was billed

**Found by** the model-run checker of clients' records, after it was changed to [the rule of one bill](deferred-bills.md).

**How it showed.** A node crashed while etcd was frozen. A streamed message got 28 of 30 tokens and then `session_unavailable`. When etcd returned, the turn was billed in full.

**Cause.** After the failover, the turn generated its last tokens before the gateway's erase arrived.

**Fix.** After an outage of 5 s, which is below the gateway's timeout, a turn that cannot be resumed generates only once its reader has returned.

**Cost.** One round trip after such an outage.

**Test.** `TestTurnThatItsGatewayHasFailedIsFree`.
