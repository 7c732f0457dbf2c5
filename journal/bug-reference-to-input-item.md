# A reference to an input item got 404

**Found by** an independent check of the clients.

**How it showed.** `/v1/responses/{id}/input_items` gives an item without an ID one that ends with `_input0`. An `item_reference` with that ID got "Response … not found".

**Cause.** References were resolved only among output items.

**Fix.** Such an ID names its response, so the gateway reads that response's input. An ID that the client chose names no response, and still gets 404.

**Cost.** None.

**Test.** `TestEndpoints/item_reference`.
