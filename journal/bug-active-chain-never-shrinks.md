# An active conversation's chain never shrank

**Found by** a model-run check of 5be62f35. Each request lists the chain, so a change took 4 ms at first and 55 ms after 3,000.

**Cause.** The sweep removed emptied objects only once the latest snapshot was a day old, and each change is a snapshot.

**Fix.** The sweep also removes the leading objects that were emptied a day ago. They have fenced late writes for as long as any others.

**Cost.** The chain still has one day's changes, so a change's time grows with their number.

**Test.** `TestSweepShortensChainThatKeepsChanging` in `internal/gateway/storesweep`.
