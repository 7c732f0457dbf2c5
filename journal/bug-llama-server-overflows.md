# Requests aborted each other in llama-server's shared context

**Found by** a model-run check. With two nodes for each server, 12 large requests took 40 to 115 s, against 8 s one after another. One request with log probabilities overflowed an idle server 54 times.

**Cause.** A turn that had overflowed repeated its request at once, as did that of the other node. And a request that followed a closed stream arrived before the server had freed the slot, so the context was computed a second time.

**Fix.** The turn backs off for a random time, which doubles with each overflow. After closing a stream, the driver polls `/slots` until the slot is free. In one run each, the 12 requests took 13 s, and the other caused no overflow.

**What failed.** Naming the slot in the next request: a stream's events have `id_slot` -1.

**Cost.** A few requests for `/slots` at each restart. With `--no-slots`, the second problem remains.

**Tests.** `TestTurnOutlastsOverflowsThatOthersCause` and `TestRepeatedRequestWaitsForItsSlot`.
