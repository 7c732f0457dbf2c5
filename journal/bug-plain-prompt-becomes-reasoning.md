# With a reasoning parser, the session API returned no text

**Found by** a model-run check that compared Tandem with the stock server. All output was reasoning, so stop strings and schemas had no effect.

**Cause.** A prompt without a template got vLLM's chat parsers, which assume that a template has opened the reasoning.

**Fix.** The node marks such a sequence as plain text. Without tools, the drivers for vLLM and SGLang and the vLLM engine then use no parser.

**Cost.** With those engines, the session API returns reasoning and its tags as text.

**Tests.** `TestPlainPromptGetsNoParser` and the engine's `test_resume.py`.
