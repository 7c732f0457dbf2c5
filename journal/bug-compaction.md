# Compaction lost history

An independent model-run check of the clients found these, without any fault. The tests are in `TestHistoryIsKept`.

**A summary that was cut off replaced the conversation.** With a nearly full context, `/v1/responses/compact` returned 200 with a summary of two tokens. Only the Messages API and automatic compaction checked the finish reason. Such a summary is now empty, and an empty one replaces nothing, whether it is resent, referenced or inherited. The first fix made the endpoint return the whole conversation. That was dropped, because the result has no status, and a client would take it for a success. The endpoint answers 400. The cost: the tokens of that summary are billed although the request is refused.

**A deferred tool could not be loaded again after a compaction block.** Each tool is loaded once, so that short references cannot multiply a long definition, and the block removed that one copy. Tools are now unloaded at the last block. Unloading at every block would restore the multiplication.

**A request with oversized `metadata` was billed for its summary.** The size was checked when the answer started, and is now also checked before the summary. By the code, a summary is still billed if its answer is refused for a quota or for capacity.
