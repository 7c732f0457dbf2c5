# A compaction was refused by a template whose roles must alternate

**Found by** an independent model-run check of the clients.

**How it showed.** With Ministral 3's chat template on llama.cpp's engine, a conversation got a final 400 from its first compaction on. So did a user message with both a tool result and text.

**Cause.** The request for a summary, the summary itself, and a tool result that the template has no format for are user messages, which then stand beside the client's.

**Fix.** The engine tries two adjacent user messages when it loads a template. If that fails, it joins them in each conversation. Joining them in the gateway was rejected, because it would change the prompts of all other models. vLLM's engine has no such step, and was not run with such a template.

**Cost.** None.

**Test.** `TestUserMessagesAreJoinedOnlyIfRolesMustAlternate`.
