# llama.cpp's engine dropped text at the token limit

**Found by** an independent model-run check of the clients, from the source.

**How it showed.** A turn that reached `max_tokens` lacked its last characters if they could have started a tag, such as a line break or `<` in the reasoning, or in the text of a request with tools. With the trained model, one billed token `\n` gave an empty text.

**Cause.** The parser withholds such text until the next character. Only the model's end token released it, because an engine did not know where the node ends the turn.

**Wrong guess.** The report also suspected partial stop strings. The gateway withholds those, and releases them with the done event.

**Fix.** `start` tells the engine the turn's `max_tokens`, and the token with that number releases the text. The number is in the log, so a failover changes nothing. Text that a grammar makes a part of a tag stays hidden. So does an incomplete character, which [the next turn can complete](bug-character-spans-turns.md).

**Cost.** The engine protocol has a new field, which other engines ignore. vLLM's parsers may complete a cut-off tool call when told that the turn has ended, so its engine tells them only if no call has started, and takes only their text and reasoning.

**vLLM's parsers that ignore that signal.** The first fix released a suffix that resembles the parser's `tool_call_start_token`. That left 13 of the 51 parsers that load with the test tokenizer: they declare no such token, or hold back a whole answer that starts with `[` or `{`. Three of them even drop its start in mid-stream. Every parser can also parse a whole output, and loses nothing there. So an answer without calls now gets what a new parser finds beyond the released text, at its first text and at its end.

**Tests.** `TestTokenLimitReleasesWithheldText`, and `TestTextCompletionEndsInsideReasoning` with the trained model. `test_withheld_text_is_released` tries each of vLLM's parsers.
