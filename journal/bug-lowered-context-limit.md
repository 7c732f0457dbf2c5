# Lowering the context limit ended running turns

**Found by** an independent model-run check of the fixes. Four of six nodes had restarted with a lower `--max-context-tokens`. One crash then ended all 24 turns without `max_tokens` with `protection_lost`. No release has this bug.

**Cause.** A buddy had just been required to hold the longest context that the turn could reach, which for those turns is the whole former limit.

**Fix.** A failover accepts a smaller node as its last choice, like one with other weights, and the session reports `repairing`.

**Cost.** If that buddy takes over, a turn that outgrows its engine's context fails.

**Test.** `TestSmallerContextIsTheLastChoiceOfAFailover`.
