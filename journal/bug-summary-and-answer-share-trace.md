# An abandoned summary could cancel its request's answer

**Found by** a review of the router. It was not reproduced on a cluster.

**Cause.** A gateway tells a new owner the traces of the continuations that it has abandoned, and the owner cancels an unclaimed turn with such a trace. A compaction's summary and its answer had the same trace, and both can extend the same session. The answer was at risk if the summary's attempt timed out there, and the owner changed again before the answer was claimed.

**Fix.** `Trace.Sequence` numbers a request's attempts to start a turn.

**Cost.** An optional field. Older nodes ignore it, and behave as before.

**Test.** `TestTurnsOfOneRequestHaveDifferentTraces`.
