# A stop string in withheld output delivered a later call, and billed one token

**Found by** a model-run check that compared Tandem with the stock server. A JSON answer of 63 tokens counted as one, and a strict call after the stop string was delivered.

**Cause.** A group of tokens carried its whole output on its first token, and the node ends a turn at the token that completes a stop string.

**Fix.** Each chunk of a group keeps its own output. If a chunk has several tokens and the turn has stop strings or log probabilities, its output is aligned with the tokens' spellings. Otherwise its last token gets it. The gateway also drops the calls of the token that completes a stop string.

**Cost.** With stop strings, a node asks the server once for each token that it has not spelled yet.

**Test.** `TestEachTokenOfAGroupHasItsOwnOutput`.
