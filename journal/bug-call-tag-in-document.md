# A JSON answer was cut at `<tool_call>` inside a string

**Found by** an independent model-run check of the clients.

**How it showed.** A request to llama.cpp's engine had tools and a JSON schema. A string in the answer contained `<tool_call>`. The content ended before the tag, with `finish_reason: "stop"`.

**Cause.** With a schema, the grammar allows either a document or calls. The parser still looked for the tag anywhere, and then waited for a call's name until the turn ended. vLLM's `hermes` parser cut the document in the same way.

**Fix.** With a schema, the tag starts a call only at the start of the answer. `tandem-vllm` stops using its parser at the document's first text.

**Cost.** None.

**Tests.** `TestCallTagInsideDocumentIsText`, and `test_call_tag_inside_document_is_text` for vLLM.
