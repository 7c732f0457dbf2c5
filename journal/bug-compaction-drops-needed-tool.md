# An automatic compaction removed the tool that the request needs

**Found by** an independent model-run check of the clients.

**How it showed.** A `tool_search_output` loaded a function, `tool_choice` named it, and the input exceeded `compact_threshold`. The summary was generated, and the request then got 400 each time. So did `required`, and a hosted tool, if no other function remained.

**Cause.** The summary replaces the item that loads the function. The tools were selected again from the remaining items, after the choice had been accepted.

**Fix.** A replaced item's tools stay callable for this answer if the choice names them, or if no other tool remains. Otherwise the model can search for them again, as in every later turn.

**Cost.** Such an answer's prompt lists these tools, so it can miss the cache of the system prompt.

**Test.** `TestCompactionKeepsNeededTools`.
