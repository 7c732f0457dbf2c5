# Three valid requests that depend on a stored response were refused

**Found by** an independent model-run check of the clients.

**An image after a stored tool result got 400,** though the same conversation in one request gets a note. Only the request's own items were considered. With `previous_response_id`, the check now waits for the history. The cost is that such a request always reads the whole history. The test is `TestImageAfterStoredToolResult`.

**A keyed retry of `/v1/responses/compact` got 400 once its previous response was deleted,** and 404 if an item that it refers to was. The retry built its input again, and the result repeats the user's messages, which the summary's session did not store as items. That session now stores them, if the request has a key and stored input. A retry whose input cannot be built gets them and the summary from there. The cost is their memory, for the key's lifetime, in which a deleted response's messages stay readable with that key. The test is `TestCompactionIsRetriedWithoutItsPreviousResponse`.

**A documented limit: `item_reference` to an ID that the client chose gets 404** (`TestReferenceToClientIDNamesItsCause`). An ID that Tandem assigns names its turn, and nothing else maps an item to a session. No fix is right:

- An index in etcd needs a write for each item, and asking every node needs 2,000 calls for each reference.
- Either would have to guess. Clients' IDs are not unique: a program that numbers its messages has `msg_1` in the conversation of each of its users, and a reference has no field that names the conversation. The model would silently get another user's message, which is worse than a refusal.
- Replacing the client's ID in `input_items` would break the clients that match on it.

The refusal used to say that a response had expired. It now names the cause and the remedy (`TestReferenceToClientIDNamesItsCause`).
