# A few tenants took all of a gateway's file descriptors

**Found by** an independent, model-run check of the system's limits.

**How it showed.** With 512 descriptors, six tenants opened streams until they were refused. The gateway then accepted no connection, not even for `/healthz` on its admin port.

**Cause.** The tenants' pool was the whole of `RLIMIT_NOFILE`, of which n tenants leave only 1/(7n+1). Connections without a request were in no pool.

**Fix.** The public listener keeps at most seven eighths of the descriptors open, whoever has them, and leaves at least 64. At that limit it closes idle connections. The tenants share 15/16 of it, so refusals and health checks still get a connection.

**Cost.** One tenant alone gets about 72% of the descriptors in place of 87%.

**Test.** `TestListenerLeavesDescriptorsToTheProcess`.
