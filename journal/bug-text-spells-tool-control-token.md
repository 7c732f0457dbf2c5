# Untrusted text could spell a control token of tools or images

**Found by** reading the code, in a model-run check.

**Cause.** For vLLM and SGLang, only the control tokens of a plain conversation and those of the form `<|name|>` were escaped, so `[TOOL_CALLS]` was not.

**Fix.** Each text in angle or square brackets is checked against the server's tokenizer.

**Cost.** One more small request for a prompt with such texts. They are not cached, because that would reveal another tenant's.

**Test.** `TestTextNeverBecomesAControlTokenOfTools`.
