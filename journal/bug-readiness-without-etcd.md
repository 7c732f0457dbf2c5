# Without etcd, nodes were ready and no gateway was

**Found by** an independent model-run check of the operator's tools.

**Symptom.** 20 s after the only coordinator died, nodes passed `/readyz`. All gateways failed it, so a load balancer would have cut off the sessions that still worked.

**Cause.** A node's readiness tested its last registration, which an unreachable etcd never clears. A gateway knew only whether nodes could create sessions.

**Fix.** A node is ready only while etcd answers it. A node that lacks nothing else reports `LoadLacksDirectory`, and `/readyz` on the clients' port passes with such a node. It needs a partner on another rack, so the gateway of an isolated rack still fails. The Kubernetes manifest probes that port.

**Cost.** One flag in a node's load, which the previous release ignores. A gateway that is cut off from etcd together with several racks stays in the load balancer, and answers creates with a retryable 503.

**Test.** `TestLossAndRestoreOfDirectory`.
