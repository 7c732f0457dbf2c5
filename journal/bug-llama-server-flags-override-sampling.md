# llama-server's flags changed the sampling, and its penalties counted the prompt

**Found by** a model-run check. With `--mirostat 2`, `top_k: 1` was not greedy, and no header said so.

**Cause.** Requests left the list of samplers and their other options to the server.

**Fix.** Each request names its samplers, and turns the others off.

**Not solved.** The server has no way to exclude the prompt from penalties, so `Tandem-Ignored-Options` lists them with the suffix `.window`.

**Test.** `TestServersFlagsAddNoSampler`.
