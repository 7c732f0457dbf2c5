# A server's 429 or 503 ended turns and evacuated nodes

**Found by** a model-run check with a rate limit in front of llama-server.

**Cause.** The client had no class for overload. Each refusal was a failure of the turn and then of the node's probe, so six of them within 0.1 s ended the stream.

**Fix.** The client repeats a request that gets 429 or 503 before any output, with `Retry-After` and a backoff. The sequence reports progress meanwhile. After `--engine-timeout` it tries another node, without a fault and without a probe, because one server may refuse for good. A health check that gets 429 has passed.

**Cost.** A server that passes health checks and refuses every request delays each of its turns by 30 s.

**Tests.** `TestBusyServerMakesTheTurnWait` and `TestTurnLeavesAServerThatStaysBusy`.
