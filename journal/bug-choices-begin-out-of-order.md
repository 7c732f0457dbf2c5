# Streamed choices began out of order

**Found by** a model-run check with OpenAI's Python SDK, whose accumulator raised `IndexError` for `n: 64` on a busy gateway.

**Cause.** Each choice's goroutine wrote its first chunk, while the next choice was already being opened.

**Fix.** The loop that opens the choices writes their first chunks.

**Test.** `TestChoicesBeginInOrder`, which shows the race only now and then without the fix.
