# Upgraded nodes refused an old gateway's creates after a cell's removal

**Found by** an independent model-run check of upgrades.

**How it showed.** A cluster added and removed a cell, was rolled back to 6a90e0b, and was upgraded again. Between the nodes' step and the gateways' step, all 30 creates got `session_unavailable` after 7.5 s.

**Cause.** The list of cells stays in etcd with only `cell-0`. A node refuses a create that was routed by an earlier list, and a gateway of 6a90e0b names none.

**Fix.** For a gateway without protocol version 4, the create instead requires that the list has only `cell-0`.

**Failed attempt.** We first omitted the check, because no cell can be added while such a gateway is registered. But 6a90e0b checks the protocol only at its first registration. An independent model-run check paused a gateway during `tandem cell add`, and it then created second sessions for the other cell's IDs.

**Rejected.** Deleting the list when only `cell-0` remains would reset its version, on which the other gateways rely.

**Cost.** None.

**Tests.** `TestFixedIssues/old_gateway_after_cells` and `TestTableAndGrantFenceWrites`.
