# A server's crash made each successor declare its own server stuck

**Found by** a model-run check with stock llama-servers.

**How it showed.** After one crash, each node in turn logged "the engine made no progress for 30s", and the turn ended with `restore_failed`. It took a prefill of over 30 s. A repeated prefix with a `cache_salt` did the same without a fault.

**Cause.** The time for a prefill was derived from the tokens without placeholder blocks. A successor inherits the placeholders, but not the server's cache.

**Fix.** The time follows the whole contexts of the requests that wait for output, added up. It starts again when a driver repeats a request.

**Cost.** A server that hangs on a cached prompt is noticed later, after at most ten minutes. Resumed turns over 8,192 tokens start one after another even if they are cached.

**Not solved.** A node cannot see the prefills of a server's other clients, so 30 s of silence from those still count as a failure.

**Test.** `TestPlaceholdersDoNotShortenThePrefillTimeout`.
