# One coordinator of another cluster ended sessions

Found by an independent model-run check of the operator tools. A replaced coordinator was started without `--initial-cluster`, and became a cluster of its own. 11 to 24 of 24 streams ended with `session_lost`, although the real quorum was intact. `tandem cell add` also accepted an endpoint of another cell. 6a90e0b has the first bug too.

**Cause.** A member took another cluster ID in a single response for a restore.

**Fix.** A client uses only the responses of one cluster ID, including lease renewals and reads without a quorum. It changes that ID only if a majority of its endpoints has the new one. Its first ID needs a majority of the endpoints that answer within 250 ms. `tandem status` shows the foreign coordinator's error.

**Rejected.** Keeping the ID only while it has a quorum fails as soon as a second coordinator restarts.

**Cost.** One round of pings at a client's start. Running members ignore a cluster that is restored on a minority of their endpoints, until they restart. A member that starts while only the foreign coordinator answers joins it.

**Tests.** `TestForeignCoordinatorEndsNoSession`.

**Open, no fix tried.** A second check found that such a gateway answers 404 for live sessions (`TestKnownIssues/gateway_joins_foreign_etcd`), and that `tandem coordinator snapshot` has its own client, which saves the foreign cluster if that is listed first (`TestKnownIssues/snapshot_of_foreign_etcd`). Members could require a majority of all endpoints for their first ID.
