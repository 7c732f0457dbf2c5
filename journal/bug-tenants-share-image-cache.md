# Tenants shared vLLM's cache of images

**Found by** a model-run check of the documented caveats. A request's duration could confirm a guess of another tenant's image.

**Cause.** vLLM's `cache_salt` divides only the cache of blocks, and rendering had no scope.

**Fix.** Rendering gets the cache scope. The driver sends it in each image's `uuid`, and the vLLM engine has it in the keys of its own caches.

**Cost.** Each tenant's first use of an image processes it.

**Not solved.** On llama-server without keys, a request without a salt can still find a salted prompt. That server can erase a slot only with `--slot-save-path`, and also keeps prompts in host memory.

**Test.** `TestImageKeyHasTheCacheScope`.
