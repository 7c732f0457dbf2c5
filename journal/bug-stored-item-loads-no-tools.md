# A referenced item did not load its tools

**Found by** an independent model-run review of [references to input items](bug-reference-to-input-item.md).

**How it showed.** After an `item_reference` to an item of the type `additional_tools` or `tool_search_output`, the model could not call that item's tools, and a `tool_choice` that needed one got 400. That refusal also hit tools that were loaded before `previous_response_id`.

**Cause.** The gateway selected the tools and checked the choice while it parsed the request, before it had read any stored item.

**Fix.** It selects them again once the references are resolved, and checks the choice once it has the whole conversation. The references cannot be resolved first, because a retry must be answered even if they have gone.

**Cost.** A request with a wrong `tool_choice` is refused only after its stored items were read.

**Test.** `TestStoredItemsLoadTools`.

**A remaining case,** from an independent model-run check of the clients: a hosted tool beside a function of the history got 400 for "no other tool". The attempt to append to the previous session checked the tools without the history. A refusal there now leads to the path with the whole history, which repeats the check. A refused request therefore costs one more read. The test is `TestHostedToolBesideStoredFunction`.
