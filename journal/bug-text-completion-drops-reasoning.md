# A text completion dropped a model's reasoning

**Found by** an independent model-run check of the clients.

**How it showed.** With a template that has `</think>`, `/v1/completions` returned an empty text for a prompt that ends with `<think>`, and billed 20 tokens.

**Cause.** The engines separate reasoning from text in every turn, and a text completion has a field only for text.

**Failed attempt.** A new parameter that turns the separation off gave the exact text. But engines refuse parameters that they do not know, as the Python example does, so it would have broken `/v1/completions` on existing ones.

**Fix.** The gateway puts the reasoning into the text, between `<think>` tags.

**Cost.** The engine drops the line breaks around the tags, so the gateway writes those of Qwen3's template.

**Regression.** A check of that fix found that stop strings did not apply inside the reasoning or its tags, because nodes and gateways matched them only against text. The turn's entry now says which tags its text completion restores, and both match the joined text. Cancelling the turn from the gateway was rejected: it would have billed a varying number of tokens after the stop string.

This costs a new field in the request and in the log. An older owner skips it and runs to the limit, so the client gets the right text, but is billed for more. An engine emits nothing for `</think>`, so that stop string ends the turn with the first text after it.

[Raw text](raw-text-completions.md) has since replaced this fix.
