# A text completion dropped a model's reasoning

**Found by** an independent model-run check of the clients.

**How it showed.** With a template that has `</think>`, `/v1/completions` returned an empty text for a prompt that ends with `<think>`, and billed 20 tokens.

**Cause.** The engines separate reasoning from text in every turn, and a text completion has a field only for text.

**Failed attempt.** A new parameter that turns the separation off gave the exact text. But engines refuse parameters that they do not know, as the Python example does, so it would have broken `/v1/completions` on existing ones.

**Fix.** The gateway puts the reasoning into the text, between `<think>` tags.

**Cost.** The engine drops the line breaks around the tags, so the gateway writes those of Qwen3's template.

**Still open.** Stop strings do not apply inside the reasoning, because nodes match them only against text (`TestTextCompletionStopsInsideReasoning`). The failed attempt would fix that, if engines declared the parameters that they know.

**Test.** `TestTextCompletionKeepsReasoning`.
