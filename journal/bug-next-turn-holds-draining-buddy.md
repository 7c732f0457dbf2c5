# In a rollout of weights, a next turn kept a draining node running

**Found by** an independent review of loosened checks. `TestEnginesAreReplacedNodeByNode` had been given twice the memory. With its original memory, seed 9 failed.

**How it showed.** A drain had not ended after 40 s, although every turn that ran at its start had finished.

**Cause.** An idle session had begun to move from its draining buddy to a node with the new weights. Its next turn arrived during the copy of the log, started on the old members, and so cancelled the move. Agents send their next turn at once, so they could hold the last old nodes until the drain timed out. Memory played no part: doubling it only changed the seed's run.

**Fix.** A turn waits for a move to another engine that is in progress, as it already did once the new node was a voter. The test has its original memory again.

**Cost.** Such a turn prefills its context on the new weights, which a later turn would have done. A turn that arrives before the background queue has started the move still runs on the old nodes.

**Test.** `TestNextTurnDoesNotStartOnDrainingBuddy` in the simulator, and that seed.
