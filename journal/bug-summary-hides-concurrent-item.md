# A summary hid items that were added while it was made

**Found by** a model-run check of 5be62f35. An item that was added during a compacting response stayed in the list, but no later input had it.

**Cause.** A response's items are appended at its end, and a summary replaced everything in front of it.

**Fix.** A response records the count and a hash of the items that it has read. Its summary then names the later ones, and the prompt has those behind it. If the hash no longer matches because of a delete, the summary replaces nothing. Inserting the response's items at the position that it has read would need no new field, but a client that pages with `after` would miss them.

**Cost.** A gateway of 5be62f35 that rewrites the conversation drops the names.

**Test.** `TestSummaryReplacesOnlyItemsThatItCovers` in `internal/gateway/openai`.
