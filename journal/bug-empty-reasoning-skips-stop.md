# A text completion drops the tags of an empty reasoning

**Found by** an independent model-run check of the fixes to `/v1/completions`.

**How it showed.** With the output `<think>`, two line breaks and `</think>`, both tags were missing, and the stop string `</think>` did not end the turn. A token limit just after a tag also dropped that tag.

**Cause.** The tags are inferred from a change between parts that are not empty.

**Fix.** Engines now emit [raw text](raw-text-completions.md) for a text completion. `TestTextCompletionStopsInEmptyReasoning` passes.
