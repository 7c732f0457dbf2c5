# Responses grew a conversation beyond its limit

**Found by** a model-run check of 5be62f35. Six responses with images and compaction left 90 MiB in a conversation, whose limit is 56.

**Cause.** Only the endpoint for items checked the size and counted it against `stored-bytes`.

**Fix.** A response's input is checked before its turn starts, and again when it joins. Every write counts its growth against the quota. An output is never refused, because it is confirmed.

**Cost.** Outputs can take a conversation beyond the limit, after which it refuses further input.

**Test.** `TestResponseCannotExceedConversationLimit` in `internal/gateway/openai`.
