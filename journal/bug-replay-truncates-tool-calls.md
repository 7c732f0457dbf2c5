# A failover truncated tool calls with vLLM's DeepSeek parsers

**Found by** a model-run check that compared Tandem with the stock server. After a kill inside the first of six calls, three or four lacked the end of their arguments, without an error.

**Cause.** The replay passed all tokens since its last request to the parser as one step. Several parsers are right only for single tokens.

**Options.** A step costs the server time in proportion to the turn's length, so single steps alone would take minutes for a long call. Parsing the whole output at the end gives other formatting than the arguments that the client already has. Withholding all calls would end their streaming.

**Fix.** A step has several tokens only if the parser passes them through unchanged, and does the same for the single tokens on either side. The span doubles after a success and halves after a failure. All other tokens get a step of their own. Whitespace no longer proves that the stream's parser has caught up.

**Cost.** A failover inside a call takes more requests: a few for each tag, and one for each token with a parser that rewrites arguments.

**Test.** `TestParsers` runs 16 tool parsers and 4 reasoning parsers of vLLM, and continues their turns after each chunk (in CI, each twentieth).
