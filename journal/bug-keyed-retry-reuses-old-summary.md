# A keyed retry reused a summary that lacked newer items

**Found by** a model-run check of 5be62f35. If the first attempt failed after its summary, and an item was added before the retry, that summary replaced the item too.

**Cause.** The summary's key depended only on the request's key.

**Fix.** It also depends on the hash of the conversation's items.

**Cost.** Such a retry generates a second summary, as does one whose first attempt reached a gateway of 5be62f35.

**Test.** `TestKeyedRetrySummarizesNewItems` in `internal/gateway/openai`.
