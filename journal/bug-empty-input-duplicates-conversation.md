# A response without input stored its conversation again

**Found by** a model-run check of 5be62f35. After four turns with `input: []`, a conversation had 45 items instead of 8.

**Cause.** A nil list of the request's own items meant both "none" and "not yet separated from the history".

**Fix.** `resolveOwnItems` makes that list once, before the history is prepended, and never returns nil.

**Cost.** None.

**Test.** `TestResponseWithoutInputAddsOnlyItsOutput` in `internal/gateway/openai`.
