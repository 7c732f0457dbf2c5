# A Unicode category in a pattern stalled llama-server

**Found by** a model-run check. One request with `^[\p{L} ]{1,100}$` blocked the server for two minutes, and failed its nodes.

**Cause.** The grammar had one option for each of about 700 ranges, and the server tracks each option for each token of its vocabulary.

**Fix.** Characters with the same continuation form one class. It has no cost.

**Test.** `TestUnicodeCategoryIsOneClass`.
