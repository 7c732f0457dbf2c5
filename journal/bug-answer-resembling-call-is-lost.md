# With vLLM, an answer that started like a call arrived empty

**Found by** a model-run check that compared Tandem with the stock server. With `llama3_json`, the answer `{"city": "Paris"}` was billed and not delivered.

**Cause.** The driver used only the streaming parsers, many of which never release such text. One streams no call either.

**Fix.** If a turn with tools ends without a call and its text does not end with what its last tokens spell, the server parses the whole output, and the last token gets the rest. A dropped start is restored in the same way. Tokens without output join the next output, so no continuation starts while text is withheld.

**What failed.** The first version released those tokens as separate chunks. The differential test showed that a failover between them lost the text. It also found a final `<` that was lost after a failover just before the end token.

**Cost.** A request for tokens that the node has not spelled yet, and one with the prompt if text is missing. Withheld text is generated again after a failover.

**Test.** `TestParsers`.
