# A rollout of weights collected all turns on the last two old nodes

**Found by** an independent model-run check of the documented caveats.

**How it showed.** Six nodes were drained in turn, and the last two old ones then ran all 48 turns. Those beyond the engine's slots stopped. A crash of one of the two, or its drain's timeout, ended all 48 sessions with `protection_lost`.

**Cause.** A drain's handover ignored slots, although in a rollout the drained node's slots never return. A running turn accepted only a buddy with its own fingerprint.

**Fix.** While nodes with other weights exist, a drain hands a turn only to a buddy with a free slot, and otherwise serves it until it ends or the drain times out. As its last choice, a failover takes a buddy with other weights. That buddy saves the log and takes no blocks, and the session reports `protection: repairing`. It takes over only once the owner has ended, because it cannot continue the turn. [Time slices](bug-turns-beyond-engine-slots.md) cover turns beyond the slots.

**Cost.** A rollout of a busy cluster waits for turns earlier.

**What remains.** A turn still ends, with `restore_failed`, if the last old node crashes or its drain times out. No fix keeps all promises there: no node can produce the same bytes any more, a running turn must stay on equal weights, and a drain must end at its timeout.

**Tests.** `TestTurnsFinishOnTheLastOldNode` and `TestRolloutDoesNotOverloadTheOldNodes` in the simulator.
