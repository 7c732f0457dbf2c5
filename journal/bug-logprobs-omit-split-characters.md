# With vLLM, log probabilities omitted characters of several tokens

**Found by** a model-run check that compared Tandem with the stock server.

**Cause.** Each token was decoded alone, and the server withholds an incomplete character.

**Fix.** Such a token is decoded after up to four preceding ones, so the character belongs to its last token, as in the server's own answer.

**Cost.** One request for each such token.

**Test.** `TestSplitCharacterBelongsToItsLastToken`.
