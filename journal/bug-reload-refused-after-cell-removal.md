# A gateway could not be reloaded after its first cell's removal

**Symptom.** An independent model-run check of the operator's tools found it. A successor with the `--etcd-endpoints` of a remaining cell exited with "it belongs to a cluster with other --etcd-endpoints".

**Cause.** The predecessor compared the successor's endpoints only with its own flag.

**Fix.** It also accepts the endpoints of any listed cell.

**Cost.** None.

**Tests.** `TestGatewayReloadsWithEndpointsOfRemainingCell`.
