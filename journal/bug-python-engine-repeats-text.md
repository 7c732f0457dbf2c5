# The Python example engine repeated text after a failover

**Found by** an independent model-run check of the clients.

**How it showed.** With a tokenizer that has byte fallback, such as Llama 2's, a failover inside a run of emojis delivered that run again.

**Cause.** The engine decoded all of the turn's tokens, and sent what was beyond the previous result. Such a tokenizer turns a whole run of byte tokens into U+FFFD while its last character is incomplete, so a restore there forgot the run.

**Failed attempt.** A first fix of [a character that spans two turns](bug-character-spans-turns.md) decoded the last four tokens of the prompt too. With byte fallback, those can start inside a character, which invalidates the run.

**Fix.** The engine converts each token to its bytes, and passes them to Python's incremental UTF-8 decoder. A restore replays three tokens.

**Cost.** With such a tokenizer, an answer keeps the leading space of its first token, as with llama.cpp.

**Test.** `test_text_continues_after_restore_at_every_token`.
