# A rollout of weights collected all turns on the last two old nodes

**Found by** an independent model-run check of the documented caveats.

**How it showed.** Six nodes were drained in turn, and the last two old ones then ran all 48 turns. Those beyond the engine's slots stopped. A crash of one of the two, or its drain's timeout, ended all 48 sessions with `protection_lost`.

**Cause.** A drain's handover ignored slots, although in a rollout the drained node's slots never return. A running turn accepted only a buddy with its own fingerprint.

**Fix.** While nodes with other weights exist, a drain hands a turn only to a buddy with a free slot, and otherwise serves it until it ends or the drain times out. As its last choice, a failover takes a buddy with other weights. That buddy saves the log and takes no blocks, and the session reports `protection: repairing`. It takes over only once the owner has ended, because it cannot continue the turn. [Time slices](bug-turns-beyond-engine-slots.md) cover turns beyond the slots.

**Cost.** A rollout of a busy cluster waits for turns earlier.

**Tests.** `TestTurnsFinishOnTheLastOldNode` and `TestRolloutDoesNotOverloadTheOldNodes` in the simulator.

## The last old node fails

**How it showed.** Its crash or its drain's timeout ended all of its running sessions with `restore_failed`, even if it restarted with the old weights a second later. The earlier turns were lost with them, and the SDKs did not retry the 410.

**Cause.** The buddy with other weights took over, and at once treated the turn like one that fails every engine.

**Fix.** The new owner keeps the turn, and counts as blocked, while a node with the turn's fingerprint is registered or may return. It makes such a node the buddy and then the owner, which recomputes the blocks. Otherwise it ends only the turn, with a new cause in the done event. Gateways turn that into a retryable error for the compatible APIs. A session that consists of that one request fails afterwards, so that its idempotency key passes on to the retry.

**Failed attempt.** That session first failed a fixed second after the turn. A keyed response's retry after `Retry-After: 1` then arrived just before, read the turn, and got a 410. It now fails as soon as the reader has the event.

**Rejected.** Continuing on the new weights would change a stream's bytes. A `done` event with a new `finish_reason` would look like a complete answer to existing clients.

**Cost.** If an old node is removed and not replaced under its name, such turns get `session_unavailable` for 10 minutes before they end. A gateway of the previous release reports them as cancelled. In the session API, the ID of the turn's done event is never delivered.

**What remains.** The turn itself ends if the old weights are gone. No fix exists: no node can produce the same bytes, a running turn must stay on equal weights, and a drain must end at its timeout. `last_old_node_fails` shows it.

**Tests.** `TestTurnsContinueWhenTheLastOldNodeReturns` and `TestSessionsOutlastTheLastOldNode` in the simulator, and `last_old_node_returns` and `last_old_node_is_replaced` on real processes.
