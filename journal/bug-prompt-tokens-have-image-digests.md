# `prompt_token_ids` had the digests of images

**Found by** a model-run check that compared Tandem with the stock server.

**Cause.** The log's tokens identify an image by its digest, and the gateway returned them.

**Fix.** An engine renders a count with the model's own placeholders. A request with images and `return_token_ids` takes its IDs from such a count.

**Cost.** That request is rendered twice.

**Test.** `TestStockVisionServer`.
