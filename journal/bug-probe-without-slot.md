# A probe stopped the time slices

**Found by** an independent model-run check of the fixes. While 18 turns shared 16 slots, a tokenizer's error left two streams without a token or an error.

**Cause.** The error makes the node probe its engine, and no turn may start before that. The probe waited for a free slot, which only a starting turn would have made.

**Fix.** The probe preempts a sequence, as a turn does. That costs one stream of a full engine an import for each probe. The test is `TestProbeGetsASlotOfAFullEngine`.

The same check found that [slow imports](bug-turns-beyond-engine-slots.md) paused all streams of such a node.
