# A schema that the vocabulary cannot spell fails its turn

**Found by** an independent model-run check of the clients.

**How it showed.** With SmolLM2 on llama.cpp's engine, a strict `const` with U+40000 got `restore_failed` after three attempts, instead of a 400.

**Cause.** That vocabulary has no token for the character's first byte. The grammar allows no token there, and a running sequence can report only a failure of the engine.

**Rejected.** Refusing each schema that contains such a byte would refuse schemas that work, such as an `enum` with other values. An exact check needs a search of the lazily built grammar.

**Fix.** A running sequence can now close with `ErrInvalidInput`. Its turn ends with a `done` entry that holds the engine's message, and the client gets `invalid_request`. The turn is billed, because a schema can be made to fail after any number of tokens.

**Tests.** `TestUnspellableSchemaIsRefused` and `TestRunningTurnThatTheEngineRefusesIsInvalid`.
