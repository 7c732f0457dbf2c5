# A create just after a restore got session_lost

**Found by** an independent model-run check of the fixes to restores. Three creates with new IDs got 410 `session_lost`, in 2 of 10 restores of a snapshot that was seconds old.

**Cause.** A node stamped a create with the cluster ID of its registration. The snapshot's guard key let that create pass until the node had registered again, and the record read as failed. Likewise, a create that was the first request after a rollback was stored before the write that records the rollback.

**Fix.** A reset starts a new etcd process, and therefore a new connection. A client sends creates only on a connection on which a linearizable read has succeeded, and only if it has found no reset since it built them. It stamps them with the latest cluster ID. A create that was built earlier is not sent, and its caller learns that as after any failed request.

A proxy that keeps its clients' connections, such as `etcd grpc-proxy`, hides the new process. So each create also has two conditions: the generation is the one that the client knows, and `/tandem/rollback/head` has been written at least as often as it has seen. The first covers every restore of coordinators, and the second a rollback or an external etcd that lacks a write. Swaps that require a repaired cell have both too.

**Rejected.** The conditions alone would be shorter, but an external etcd starts no generation at a restore, and its snapshot can equal the latest state. One transaction around the whole batch would need them only once, but coordinators look for conflicts between merged transactions only at the first level.

**What remains.** Behind such a proxy, a restored external etcd is missed if it has as many writes as the node had seen. etcd has no condition on its cluster ID, and all that a transaction can read is then unchanged. A read before every create would cost all users a round trip, and still miss a create that the proxy holds during the restore. The node learns of the restore from that response or its next renewal.

**Cost.** One read before the first create on each connection, two more conditions in each create, and batches of 58 instead of 59. A node that has missed a rollback's lost writes still creates sessions that end when a witness records it.

**Test.** `TestCreateAfterResetIsNotLost`, which failed in all three variants without the fix. So did the three of `TestCreateThroughProxyAfterRestoreIsNotLost` without the conditions.

**Later.** Members now refuse to start behind `etcd grpc-proxy`, which also caches serializable reads. In etcd 3.7.5's source it lists itself as a member without an ID, unless its `--advertise-client-url` is set to nothing. A real member always has one, so the check refuses no etcd (`TestGRPCProxyIsRefused`). The conditions stay for proxies that cannot be recognized, such as a service mesh's sidecar.
