# One coordinator of another cluster ended sessions

Found by an independent model-run check of the operator tools. A replaced coordinator was started without `--initial-cluster`, and became a cluster of its own. 11 to 24 of 24 streams ended with `session_lost`, although the real quorum was intact. `tandem cell add` also accepted an endpoint of another cell. 6a90e0b has the first bug too.

**Cause.** A member took another cluster ID in a single response for a restore.

**Fix.** A client uses only the responses of one cluster ID, including lease renewals and reads without a quorum. It changes that ID only if a majority of its endpoints has the new one. Its first ID needs a majority of the endpoints that answer within 250 ms. `tandem status` shows the foreign coordinator's error.

**Rejected.** Keeping the ID only while it has a quorum fails as soon as a second coordinator restarts.

**Cost.** One round of pings at a client's start. Running members ignore a cluster that is restored on a minority of their endpoints, until they restart.

**Tests.** `TestForeignCoordinatorEndsNoSession`.

## Starting members and commands still used it

A second check found that a gateway that started while the real coordinators were silent joined the foreign one, and answered 404 for live sessions. `tandem coordinator snapshot` and `defragment` had their own etcd clients, so the snapshot was that of the first endpoint.

**Fix.** If only a minority of the endpoints answers, their cluster must have several members. A coordinator without `--initial-cluster` is a cluster of one. Both commands use only the endpoints that answer with the accepted ID.

**Rejected.** The first version required enough members for a majority of the endpoints, which refused three coordinators beside three former addresses (`TestFixedIssues/stale_endpoints`). Requiring a majority of all endpoints would keep `tandem status` and a starting gateway from reading anything during an outage.

**Cost.** A client does not start with a single coordinator if half of its endpoints or more are wrong addresses. Both commands wait 1 s for a silent endpoint. A client whose only endpoint is the foreign coordinator has no evidence against it.

**Tests.** `TestFirstClusterIDNeedsMoreThanOneForeignCoordinator`, `TestFixedIssues/gateway_joins_foreign_etcd`, `TestFixedIssues/snapshot_of_foreign_etcd`.
