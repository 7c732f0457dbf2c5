# Conversations changed, duplicated and dropped what clients sent

**Found by** a model-run check of 5be62f35. A `shell_call` was listed as a `function_call`, reasoning without text vanished, a resent call was stored twice, and `{"topic":"x"}` erased the metadata.

**Cause.** Only the form for the prompt was stored, IDs were not compared, and the endpoints never checked unread fields.

**Fix.** An item keeps its JSON beside that form. Strings from 1 KiB and image files are stored once, because two copies would have more than halved the limit of 56 MiB. An item with the ID and content of a stored one is skipped. A 400 for it, as OpenAI sends, was rejected: it would fail every later request of an agent that resends its history. Unknown fields get 400.

**Cost.** Short items take about twice the space. A gateway of 5be62f35 that rewrites the conversation drops the JSON of items with long strings and of a running or just finished response's input, which are then listed in the prompt's form.

**What failed.** An image was first stored once only if its data URL named the file's true type, so mislabelled images got 413 at 24 MiB. Only the URL's base64 is now compared. An item of which the model gets nothing was first stored as an empty configuration update, and a hosted tool's result had a stored flag that hid it. A model-run check with a gateway of 5be62f35 found that it listed that update, and dropped the item's JSON and the flag. Such an item is now empty reasoning with its JSON in a field that the release keeps, and the flag follows from the call's type (`TestLastReleaseKeepsTheListedItems`). If it is the first item of a prompt, the release renders an empty assistant's message.

**Test.** `TestItemsAreListedAsAdded`, `TestResentItemsAreAddedOnce` and `TestConversationEndpointsRefuseUnknownFields` in `internal/gateway/openai`.
