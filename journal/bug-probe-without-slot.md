# A probe stopped the time slices

**Found by** an independent model-run check of the fixes. While 18 turns shared 16 slots, a tokenizer's error left two streams without a token or an error.

**Cause.** The error makes the node probe its engine, and no turn may start before that. The probe waited for a free slot, which only a starting turn would have made.

**Fix.** The probe preempts a sequence, as a turn does. That costs one stream of a full engine an import for each probe. The test is `TestProbeGetsASlotOfAFullEngine`.

**Still open.** The same check showed that a preempted turn at once preempts the next, so two excess turns make every slot alternate between an import and a slice. With imports of 1.5 s, pauses reached 3.2 s, and the node delivered a quarter of its tokens. No fix was tried. `TestKnownIssues/slow_imports_beyond_slots` shows it.
