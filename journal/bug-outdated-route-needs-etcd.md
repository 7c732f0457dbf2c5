# A next turn waits for etcd after a rolling restart

**Found by** an independent model-run check, as a turn that waited for a whole outage of etcd, and confirmed in the simulator. It is open.

**How it shows.** A gateway serves a session, all nodes restart one after another, and then etcd loses its quorum. That gateway refuses the next turn with a retryable error, although the session's owner is healthy.

**Cause.** The gateway has cached the record from before the restarts. `locateSession` asks the preferred nodes only without any record, and otherwise that record's replicas, which no longer exist.

**A possible fix**, which we have not tried, is to ask the preferred nodes by key once a read has failed and no replica is registered. Each such route would then send a message to each of them every 250 ms, just when many nodes and etcd have failed together. That needs a test at scale.

**Test.** `TestOutdatedRouteNeedsNoDirectory` is expected to fail. The same turn succeeds without the restarts.
