# One schema stalled an engine

An independent model-run check of the engines stopped other tenants' streams with schemas of 4 to 320 KB.

| Cause | Fix |
|---|---|
| llama.cpp's only loop waited for each token's mask. | Masks and compilation run beside the loop, which waits 20 ms for them. A pattern may expand to 20,000 characters, a token may take 100 million steps, and a grammar 256 MiB. |
| The compiler's limits counted nodes, not work, and applied to each tool separately. | All schemas of a request share ten million steps. |
| Compilation outlived its request. | The engine protocol has `cancel_render`. |
| The fake engine did not count pattern matches, and planned its answers on its only prefill goroutine. | It counts them, plans on other goroutines, and compiles only the tools that it can call. |
| A validator's error repeated a 300 KB name 1,000 times. | The fake engine limits the total size of a schema's JSON pointers. Nodes truncate a refusal to 2 KiB. |
| A stuck engine was never restarted. | The node restarts it after a second progress timeout. |

The first budget did not count the parsing of patterns that are then ignored, so a tool still took 52 s. Other uncounted work may exist. It ends with its request, and occupies one core until then.

The cost: llama.cpp copies each step's logits, and schemas beyond the limits get a 400.

Tests: `TestCompilationOfAllToolsHasOneBudget`, `TestIgnoredPatternsCountAsSteps`, `TestWorkEndsWithItsContext`, `TestRenderPassesCancellationDateAndRefusal`, `TestPropertyPatternsCountAsSteps`, `TestLongLocationsAreRefused` and `TestStuckEngineIsRestarted`.
