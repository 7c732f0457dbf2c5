# A next response waited for the queue's timeout twice

**Found by** a model-run check of 5be62f35. In a full cluster, a request with `previous_response_id` got its 503 after 60 s instead of 30.

**Cause.** After the refusal of its previous session, it tries a new one, and each turn had its own timeout.

**Fix.** A refused turn's wait counts against the request's later turns, which also keep its age in the queue. Returning the first refusal would have been simpler, but another node may have space for a new session.

**Cost.** None.

**Test.** `TestNextResponseHasOneQueueTimeout` in `internal/gateway`.
