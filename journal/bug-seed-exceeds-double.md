# JavaScript could not repeat a response with its seed

**Found by** a model-run check of the clients. A request with `seed: response.seed` got another answer in 20 of 20 tries.

**Cause.** A random seed had 64 bits, and `JSON.parse` rounds it to 53.

**Fix.** Random seeds have 53 bits. It has no cost.

**Test.** `TestContinuations/reported_seed`.
