# Three ways to change the callable tools had no effect

**Found by** an independent model-run check of the clients.

**How it showed.**

- `allowed_tools` with a client's `tool_search` or a namespace gave a text answer, without a report.
- A strict tool that was loaded again with another schema was called with its former one.
- A tool stayed callable after Anthropic's `tool_removal`.

**Cause.** `allowed_tools` skipped every entry but a function, as suits a hosted tool. The first definition of a name won. A removal only added a sentence to the prompt.

**Fix.** A search and a declared or loaded namespace are allowed, and another namespace gets 400. The last loaded definition wins. In the Responses API, a tool in the request's `tools` still precedes it, since the history is older. A removal leaves the tool in the prompt, and takes it out of the allowed names.

**Regressions of the first fix,** which an independent model-run check found: a loaded namespace got 400, a `tool_reference` did not undo a removal, and any removal hid that a request has only hosted tools.

**Cost.** A request that allows a namespace reads its whole stored history. A new definition of a conversation's first tool changes the system prompt, so that turn misses the cache.

**Tests.** `TestAllowedToolsNameSearchAndNamespace`, `TestAllowedToolsNameLoadedNamespace`, `TestLaterDefinitionOfLoadedToolApplies`, `TestRemovedToolIsNotCallable` and `TestRemovedToolGetsNewDefinition`.
