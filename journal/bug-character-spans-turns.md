# A character whose tokens span two turns was garbled

**Found by** an independent model-run check of the clients.

**How it showed.** On llama.cpp's engine, `max_tokens` ended a turn inside an emoji. The next turn had an empty input, and delivered U+FFFD twice in its place.

**Cause.** Each turn's parser started without the incomplete UTF-8 sequence at the end of its prompt.

**Fix.** The parser starts with those bytes, unless a grammar dictates the start of the answer. The example in `examples/python-engine` had the same bug. Its [detokenizer](bug-python-engine-repeats-text.md) now starts with those bytes too.

**Cost.** None.

**Tests.** `TestCharacterSpansTurns`, and the example's `test_character_spans_turns`.
