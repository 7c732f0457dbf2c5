# A model got a final error while its nodes had no registration

**Found by** a review of the gateway's final errors, and confirmed in the simulator. It has not been shown on real processes.

**How it showed.** In a cluster with two models, all nodes of one could not reach etcd for over 5 s. Creates for that model got `model_not_found`, which no client retries. With one model they got the retryable `no_capacity`.

**Cause.** The gateway looked only at the registered nodes.

**Fix.** A model is unknown only if no node that may return serves it either.

**Cost.** A model whose last node was stopped for good gets `no_capacity` for 10 minutes, or until other nodes take the names of its nodes.

**What remains.** We have tried to fix neither of these:

- A gateway that starts during the absence learns of the nodes from the roster, whose entries list no models.
- The choice of a cell uses only the models of registered nodes, so a create can go to a cell that never had the model, and get its `model_not_found`.

`GET /v1/models` also lists only the models of registered nodes.

**Tests.** `TestModelOfUnregisteredNodesIsKnown` failed without the fix. `TestNewGatewayKnowsModelOfUnregisteredNodes` and `TestModelOfUnregisteredNodesIsKnownInAllCells` are expected to fail.
