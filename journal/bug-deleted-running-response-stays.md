# A deleted running response left its input in its conversation's object

**Found by** a model-run check of 5be62f35. 20 s after a confirmed delete, the store had the text, and no item had it.

**Cause.** The delete added finished responses to the conversation, and left a running or lost one pending.

**Fix.** The delete removes the pending input first, and purges the earlier objects. For a lost response it reads the conversation's ID from the store.

**Cost.** The delete of a lost response loads its session once more.

**Test.** `TestDeletedUnfinishedResponseLeavesItsConversation` in `internal/gateway/openai`.
