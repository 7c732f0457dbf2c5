# A watch stayed on a lagging coordinator

**Found by** independent model-run checks of the core and of the operator's tools.

**Symptom.** One follower had a stalled disk or a throttled link. After a rolling restart of the nodes, a gateway that watched it failed 20 of 20 healthy sessions, and such a node gave `protection_lost` beside an empty peer. The status was `healthy`.

**Cause.** The watch took any progress notification as a sign of a current member. A member whose raft loop is blocked keeps its leader and answers with its old revision, exactly like an idle cluster. The status only asked each coordinator for its own opinion.

**Fix.** Once a second, each watch takes the quorum's revision from a linearizable read on any endpoint. If its own endpoint lacks that revision a second later, it moves on. A failed read alone moves nothing, because resuming all watches during an overload has collapsed etcd before ([etcd-at-fleet-load.md](etcd-at-fleet-load.md)). The status and a coordinator's `/readyz` require a linearizable read on that coordinator. Final errors no longer rest on a watch at all, which is a separate fix.

**Rejected.** The revision in a lease renewal costs nothing, but comes from the member that answers, which is the lagging one.

**Cost.** Two small reads a second for each watch. Their effect on a cell of 250 nodes was not measured.

**Tests.** `TestWatchLeavesLaggingEndpoint`, `TestStatusNamesLaggingCoordinator`.
