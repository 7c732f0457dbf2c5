# After a compaction, `allowed_tools` with a loaded namespace got 400

**Found by** an independent model-run check of recent fixes.

**How it showed.** An agent sent the same `allowed_tools` in each request, with a namespace that a tool search had loaded. The response after an automatic compaction got 400. 6a90e0b had answered, because it skipped every namespace.

**Cause.** The tools of the items that a summary replaces were kept only for the compacting request. The stored history lacked them, and an unknown namespace was refused. The same refusal met a client that drops the items before a summary, and a first request, whose search has not yet loaded the namespace.

**Fix.** A stored summary holds the tools that were loaded before it, after an automatic compaction, a `compaction_trigger` and a resent summary alike. They are callable when the choice names them or no other tool remains. A namespace that no item holds is ignored and listed in `Tandem-Ignored-Options`. It is still refused if nothing else is allowed, because that is probably a typing error, unless the conversation has a summary and no call is required.

Ignoring alone was rejected: the agent would have lost its namespace at each compaction. A client that drops the items before a summary must declare a function that its choice names, as in 6a90e0b.

**Cost.** A stored summary has a new field with those definitions, which older gateways skip.

**Tests.** `TestSummarizedToolsCanBeChosenInLaterResponses`, `TestAllowedNamespaceThatIsNotLoadedIsIgnored`.
