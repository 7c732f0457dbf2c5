# Summarized tools returned in a request without tools

**Found by** an independent model-run check of [the fix for namespaces after a compaction](bug-compaction-refuses-allowed-namespace.md).

**How it showed.** After three compactions, a request without tools was answered with a function call, from 6,286 input tokens instead of 219.

**Cause.** If no other tool remains, the tools that a compaction has replaced stay callable. That fix made this list hold the tools of all earlier summaries too.

**Fix.** That rule again covers only the request's own compaction. Earlier summaries' tools need a `tool_choice` that names them.

**Cost.** None.

**Test.** `TestFixedIssues/summarized_tools_return`.
