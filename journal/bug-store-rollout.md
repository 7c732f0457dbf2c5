# Wrong answers while only some gateways had the store

Model-run checks found these during the documented rolling restarts.

**A gateway without the store answered 404 for live sessions,** seconds after the first gateway had it, and a refused delete left the session. The nodes had adopted and at once evicted every session that was idle for `--resident-timeout`. They now evict none while a registered gateway lacks their store. `TestNoSessionLeavesTheNodesWhileAGatewayLacksTheStore` shows it.

**A deleted ID got a final 500 `name_stored`** from a gateway without the store. The node found the ID's tombstone, and only `storerouter` handled that code. Such a gateway now answers 503 `store_unavailable`. `TestGatewayWithoutTheStoreAsksToRetryAStoredID` shows it.

**A branch panicked** during the turn in which the store was turned on. It read the engine's state from the last turn with events, and took that for ended. It now answers 400, as for other turns from before the store (`TestBranchDuringTheTurnThatTheStoreHasAdopted`). The same condition refused a branch at a first turn that was cancelled before any token, which has no state to lack (`TestBranchAtATurnWithoutTokens`).

**One draining gateway with the store made all nodes without it refuse every stored request,** for up to 2 hours. The nodes asked whether any registered gateway has a store. They now ask that of the calling one. `TestGatewayWithTheStoreDoesNotBlockItsRemoval` shows it. The price: if the gateways get `--store` before the nodes, against the manual, a delete through one that still lacks it can leave a stored session.
