# A model got a final error while its nodes had no registration

**Found by** a review of the gateway's final errors, and confirmed in the simulator. It has not been shown on real processes.

**How it showed.** In a cluster with two models, all nodes of one could not reach etcd for over 5 s. Creates for that model got `model_not_found`, which no client retries. With one model they got the retryable `no_capacity`.

**Cause.** The gateway looked only at the registered nodes.

**Fix.** A model is unknown only if no node that may return serves it either.

**Cost.** A model whose last node was stopped for good gets `no_capacity` for 10 minutes, or until other nodes take the names of its nodes.

**Test.** `TestModelOfUnregisteredNodesIsKnown` failed without the fix.

## The same error in four more places

- A gateway that starts during the absence learns of the nodes from the roster, whose entries listed no models.
- The choice of a cell used only the models of registered nodes, so a create went to a cell that never had the model.
- One cell's answer was final although the model could be in a joining or draining cell, or in a cell of a list that the gateway had yet to read.
- `GET /v1/models/NAME` looked only at the registered nodes, even before the gateway had read any. An independent model-run check of the operator's tools found that too, and the draining cell.

**Fix.** Roster entries list their node's models, and a cell's health lists the nodes that may return. `model_not_found` needs a confirmed list of cells, in which each cell is known to lack the model. Otherwise the answer is `no_capacity`.

**Rejected.** Without models in the roster, any dead node would turn each misspelled model into a 503 after each start of a gateway.

**Cost.** That does happen, for 10 minutes, while the roster has a dead node of 6a90e0b whose registration etcd has compacted. `tandem forget` removes it. Earlier releases ignore the entries' new field. `GET /v1/models` lists the models of nodes that may return too, but omits those of a cell whose members the gateway has yet to read: an error would let one cell's outage hide all other models.

**Tests.** `TestNewGatewayReadsModelsFromRoster`, with a real etcd and gateway, and `TestModelOfUnregisteredNodesIsKnownInAllCells` fail without the fix. `TestNewGatewayKnowsModelOfUnregisteredNodes` covers the router in the simulator.
