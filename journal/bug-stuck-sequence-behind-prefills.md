# A stuck sequence was not noticed while others prefilled

**Found by** a model-run check with an engine that never ran one sequence. It got no event in 90 s, while about 270 turns ended.

**Cause.** The time of all prefills was subtracted from its wait, first tokens did not count as service, and its timeout was multiplied by the number of starting sequences. The upstream engine also reported progress for every request while any had output.

**Fix.** Only the prefills of earlier sequences excuse a wait, a later sequence's first token counts as service, and only imports extend the timeout. An upstream request that a later one has overtaken gets progress only for the time of its own prefill. The failure of an overtaken sequence is ambiguous, so an engine that prefers short prompts moves a long one but does not end it.

**Cost.** Such an engine must send `progress` for the prompts that it postpones, as the fake engine now does.

**Tests.** `TestOnlyEarlierPrefillsExcuseAStall` and `TestOvertakenRequestGetsNoProgress`.
