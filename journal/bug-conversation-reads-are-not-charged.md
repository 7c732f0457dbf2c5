# Reads of a conversation took memory without a charge

**Found by** a model-run check of 5be62f35. By the source, 64 short requests for a conversation of 56 MiB could hold gigabytes.

**Cause.** Only request bodies and sources counted against a tenant's share of the gateway.

**Fix.** A request is charged three times the listed size of the object before it reads that, and at most 128 MiB, so that every stored conversation still opens.

**Cost.** A tenant's concurrent requests for large conversations can get a retryable 503.

**Test.** `TestReadsOfLargeConversationAreCharged` in `internal/gateway/openai`.
