# Up to 55 s of a turn is not billed if all its members are lost

**Found by** reading the code. Still open.

**How it shows.** The owner, the buddies and the gateway of a running turn crash together. The tokens since the turn's last `running` record are in no log.

**Why no fix exists.** Only those members know how many tokens were delivered, and only in memory. An exact bill would need a record on a disk before each token's delivery: 12 million a second for 300,000 streams. A stalled log would then also stop every stream. Any longer interval leaves a gap of that length.

**Options that only narrow it.** A shorter interval gives most turns several records. A surviving standby could write one, but it lags by a batch, and the loss of a cell takes it too.

The error is in the tenant's favour, and a tenant cannot cause it.

**Test.** `TestTurnOfLostMembersIsBilled`, which is expected to fail.
