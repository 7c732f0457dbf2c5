# A gateway's queue of usage records had no bound

**Found by** reading the code.

**How it showed.** While its log accepted nothing, a gateway kept about 700 bytes for each turn that it reported as lost, unreachable or undelivered, and kept starting turns.

**Cause.** No record may be dropped. Nodes already refused new turns at 50,000 unwritten records, but gateways did not.

**Fix.** A gateway does the same, with the retryable `no_capacity`. Reads still work, so the queue can grow further only through faults of the turns that already run.

**Cost.** Such a gateway starts no turn until its log works again.

**Test.** `TestStalledLogRefusesNewTurns`.
