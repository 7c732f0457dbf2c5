# `tandem cell add` accepted another cell's endpoint

**Found by** an independent check of the operator's tools.

**How it showed.** A list with one endpoint of each of two etcds was stored. Gateways would then send a cell's requests to either.

**Cause.** The command checked only the etcd that answered first.

**Fix.** Before it writes anything, it compares the etcd cluster IDs of all endpoints that answer.

**Cost.** None. It cannot check an endpoint that is down.

**Test.** `TestAddRefusesEndpointOfAnotherCell`.
