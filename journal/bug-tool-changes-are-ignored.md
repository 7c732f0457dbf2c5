# Three ways to change the callable tools had no effect

**Found by** an independent model-run check of the clients.

**How it showed.**

- `allowed_tools` with a client's `tool_search` or a namespace gave a text answer, without a report.
- A strict tool that was loaded again with another schema was called with its former one.
- A tool stayed callable after Anthropic's `tool_removal`.

**Cause.** `allowed_tools` skipped every entry but a function, as suits a hosted tool. The first definition of a name won. A removal only added a sentence to the prompt.

**Fix.** A search and a declared namespace are allowed, and another namespace gets 400. Among loaded tools, the last definition wins; a tool in the request's `tools` still precedes them. A removal leaves the tool in the prompt, and takes it out of the allowed names.

**Cost.** A new definition of a conversation's first tool changes the system prompt, so that turn misses the cache.

**Tests.** `TestAllowedToolsNameSearchAndNamespace`, `TestLaterDefinitionOfLoadedToolApplies` and `TestRemovedToolIsNotCallable`.
