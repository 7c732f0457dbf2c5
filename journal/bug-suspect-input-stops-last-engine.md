# One input stopped all engines of three nodes

**Found by** an independent model-run check of the fix for [coincident failures](bug-coincident-tokenizer-failures.md).

**How it showed.** One request crashed all three tokenizers, whose engines needed 10 s to load. An unrelated stream ended with `session_unavailable` in three of three runs.

**Cause.** That fix needs a third failure for the 400, and the gateway sent a suspect input to any node.

**Fix.** A suspect input goes to a node only while another engine of its models works. Otherwise it gets a retryable 503, and the gateway keeps its count of failures. Nodes that have just failed on the request count as stopped, because their load may not show it yet. The only node of a model still gets the input.

**Rejected.** A 400 in that case would again refuse a valid input after one coincidence.

**Cost.** A valid input that has met a failing engine gets 503 while only one engine of its model works, for at most ten minutes.

**What remains.** Each gateway has its own list of suspects. A retry on another gateway, or another such input, can still reach the last engine.

**Test.** `TestSuspectInputSparesLastEngine` in the simulator. `TestRetryOnAnotherGatewaySparesLastEngine` is expected to fail.
