# A compaction_trigger did not shrink a conversation

**Found by** a model-run check of 5be62f35. The input had 9,076 tokens before a billed summary, and about 9,120 after it.

**Cause.** Only `previous_response_id` limited the user's messages that stay in front of a summary.

**Fix.** A conversation's prompt applies each summary in turn, and limits those messages for one that its own response has generated. The input now has 1,908 tokens (measured).

**Cost.** The first turn of such a conversation after the upgrade is prefilled again.

**Test.** `TestCompactionTriggerShrinksConversation` in `internal/gateway/openai`.
