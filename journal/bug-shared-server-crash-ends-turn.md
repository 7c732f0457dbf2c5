# One server's crash ended a turn whose three nodes used it

**Found by** a model-run check with six nodes on two llama-servers.

**Cause.** An idle node notices a crash up to 500 ms late. It took the turn, and its refused connection counted as the turn's next failure.

**Fix.** A turn that has just failed is sent to a server only after a health check. If the server fails before that has passed, the sequence ends with `engine.ErrUnavailable`, which moves the turn and is not logged as its fault.

**Rejected.** Excusing only refused connections would miss a frozen server. Excusing every failure of a server would let an input that crashes servers do so forever.

**Cost.** One request for each failover that follows an engine's failure.

**Tests.** `TestEarlierCrashIsNotTheTurnsFailure` and `TestUnavailableEngineCountsNoFault`.
