# Turns beyond an engine's slots got no token and no error

**Found by** an independent model-run check of the engines.

**How it showed.** After a drain and a crash in a full llama.cpp cluster, 4 of 12 streams stopped until other turns ended.

**Cause.** A failover is never refused for slots. The scheduler shared tokens among open sequences only, and opened none beyond the engine's `MaxSequences`.

**Fix.** Waiting turns queue for a slot, and preempt the oldest sequence that has had 0.5 s. The preempted turn queues again, and continues from its blocks as after a failover. A slice starts with the sequence's first output, so a slow import cannot prevent all progress.

**Cost.** Each switch imports a context. With n turns for each slot, a stream pauses for n-1 slices and imports, which exceeds 3 s from about five times the slots.

**Test.** `TestTurnsBeyondEngineSlotsContinue` in the simulator.
