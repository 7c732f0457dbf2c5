# Three valid requests that depend on a stored response were refused

**Found by** an independent model-run check of the clients.

**An image after a stored tool result got 400,** though the same conversation in one request gets a note. Only the request's own items were considered. With `previous_response_id`, the check now waits for the history. The cost is that such a request always reads the whole history. The test is `TestImageAfterStoredToolResult`.

Two cases are open, each with an expected failure:

- **`item_reference` to an ID that the client chose gets 404** (`TestItemWithClientIDCanBeReferenced`). An ID that Tandem assigns names its turn, and nothing else maps an item to a session. A fix needs an index in etcd, with a write for each item. Replacing the client's ID in `input_items` would break the clients that match on it.
- **A keyed retry of `/v1/responses/compact` gets 400 once its previous response is deleted** (`TestCompactionIsRetriedWithoutItsPreviousResponse`). The result repeats the user's messages of that response, and the summary's session does not store them as items. A fix would keep a deleted response's content for the key's lifetime. It was not tried.
