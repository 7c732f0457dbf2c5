# A number rounded to the bound that its schema excludes

**Found by** an independent model-run check of the clients.

**How it showed.** With `"exclusiveMinimum": 18` in a strict schema, llama.cpp's engine wrote 18.000000000000001. Clients parse that as 18, and their validators rejected it.

**Cause.** The grammar excluded only the bound itself, in steps of 10^-15. From 16 on, that is less than half the distance between two float64 values.

**Fix.** The grammar of a `number` ends at the next float64 inside the bound. Integers keep their exact bounds.

**Cost.** None.

**Test.** `TestNumberDoesNotRoundToExclusiveBound`.
