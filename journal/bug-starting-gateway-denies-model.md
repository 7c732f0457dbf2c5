# A starting gateway answered `model_not_found`

**Found by** an independent, model-run check of the journal's suspicions.

**How it showed.** In 100 starts, 6 to 45 of 800 first requests got the final 404 for a model that the nodes served.

**Cause.** The HTTP server started beside the first read of etcd. "No cell serves the model" was true of the empty list of cells.

**Fix.** An empty list proves nothing, so the answer is 503. The server also waits for the first list of members, because the list of models and a request's defaults depend on it too. Connections stay in the kernel's queue meanwhile.

**Cost.** Without etcd, a gateway answers its first request 1 s later.

**Test.** `TestNoModelIsUnknownBeforeTheFirstTable`.
