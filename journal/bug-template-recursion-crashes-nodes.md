# A recursive macro crashed every node in front of llama-server

**Found by** a model-run check. With the Hermes template, a tool parameter of the type `["string", "null"]` overflowed the stack of each node in turn.

**Cause.** The Jinja library does not limit recursion, and Go cannot recover from a stack overflow.

**Fix.** Each macro counts its depth, and the request gets a 400 above 200.

**Cost.** Two calls for each macro.

**Test.** `TestTemplateThatCannotRenderIsRefused`.
