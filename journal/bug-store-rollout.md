# Wrong answers while only some gateways had the store

Model-run checks found these during the documented rolling restarts.

**A gateway without the store answered 404 for live sessions,** seconds after the first gateway had it, and a refused delete left the session. The nodes had adopted and at once evicted every session that was idle for `--resident-timeout`. They now evict none while a registered gateway lacks their store. `TestNoSessionLeavesTheNodesWhileAGatewayLacksTheStore` shows it.
