# With llama-server, token IDs and log probabilities were those of other tokens

**Found by** a model-run check with SmolLM2. For a space and an emoji, Tandem saved two tokens that the model had not generated.

**Cause.** The server streams only the text and the number of tokens that end inside a character. The driver took any spelling with that number.

**Fix.** Each of those tokens must end inside a character, which usually leaves one spelling. If several remain, the model generates the same text again under a grammar, greedily and unstreamed, and the turn continues from those tokens.

**Rejected.** Sampling the character again without a grammar would make such characters rarer than the model does.

**Cost.** A restart of the stream for each ambiguous character.

**Test.** `TestWithheldTokensEndInsideACharacter`.
