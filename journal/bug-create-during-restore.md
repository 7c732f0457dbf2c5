# A create just after a restore got session_lost

**Found by** an independent model-run check of the fixes to restores. Three creates with new IDs got 410 `session_lost`, in 2 of 10 restores of a snapshot that was seconds old.

**Cause.** A node stamped a create with the cluster ID of its registration. The snapshot's guard key let that create pass until the node had registered again, and the record read as failed. Likewise, a create that was the first request after a rollback was stored before the write that records the rollback.

**Fix.** A reset starts a new etcd process, and therefore a new connection. A client sends creates only on a connection on which a linearizable read has succeeded, and only if it has found no reset since it built them. It stamps them with the latest cluster ID. A create that was built earlier is not sent, and its caller learns that as after any failed request.

**Rejected.** A condition on the generation would be shorter, but an external etcd starts none at a restore, and its snapshot can equal the latest state.

**Cost.** One read before the first create on each connection. A proxy that keeps its clients' connections through a restart of etcd, such as `etcd grpc-proxy`, hides that restart. A node that has missed a rollback's lost writes still creates sessions that end when a witness records it.

**Test.** `TestCreateAfterResetIsNotLost`, which failed in all three variants without the fix. `TestCreateThroughProxyAfterRestoreIsNotLost` is expected to fail.
