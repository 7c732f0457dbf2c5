# Turns beyond an engine's slots got no token and no error

**Found by** an independent model-run check of the engines.

**How it showed.** After a drain and a crash in a full llama.cpp cluster, 4 of 12 streams stopped until other turns ended.

**Cause.** A failover is never refused for slots. The scheduler shared tokens among open sequences only, and opened none beyond the engine's `MaxSequences`.

**Fix.** Waiting turns queue for a slot, and preempt the oldest sequence that has had 0.5 s. The preempted turn queues again, and continues from its blocks as after a failover. A slice starts with the sequence's first output, so a slow import cannot prevent all progress.

**Cost.** Each switch imports a context. With n turns for each slot, a stream pauses for n-1 slices and imports, which exceeds 3 s from about five times the slots.

**Slow imports.** An independent model-run check of that fix found that 18 turns on 16 slots, with imports of 1.5 s, made all streams pause for over 3 s again and again. Each preempted turn at once preempted the next, so all slots imported together, and the last turn waited for those imports before its own. A turn now waits one slice before it preempts, and preemptions are spread evenly over the last import's duration and one slice. The same case then paused streams for at most 2.6 s, at 71% of the slots' throughput. The cost is that a failover beyond the slots takes 0.5 s longer. No schedule keeps a pause below one import and its share of the others'.

**Tests.** `TestTurnsBeyondEngineSlotsContinue` and `TestSlowImportsBeyondEngineSlots` in the simulator.
