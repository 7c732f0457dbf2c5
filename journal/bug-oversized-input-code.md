# Very long input got the wrong error code

An independent model-run check of the engines sent 750 KB to llama.cpp, and got `invalid_request` instead of `context_length_exceeded`. Agents compact their history only on the second.

The engine refuses such input before it tokenizes it, and had only `ErrInvalidInput` to do so. It now returns `engine.ErrContextTooLarge`, which the engine protocol carries as `is_context_too_large`. This costs nothing.

Tests: `TestOversizedInputIsTooLargeForTheContext` and `TestRenderPassesCancellationDateAndRefusal`.
