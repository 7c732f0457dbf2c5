# Calls in a model's own format, and unannounced reasoning, arrived as text

**Found by** a model-run review of chat templates. With `--model`, Llama 3's `{"name": "find", "parameters": {}}` was the text of the answer. So was the reasoning of a model whose template does not mention `<think>`, such as Phi-4-mini-reasoning, also with `llama-server`.

**Cause.** Only `<tool_call>` started a call, and only the template's source announced reasoning.

**Fix.** At start-up the template renders a call, which shows how the model starts one. If that is a control token, it stands for `<tool_call>`. If it is text, an answer that begins with it and names a permitted tool is a call. In both cases the grammar takes over, so the arguments follow their schema. An answer that starts with `<think>` has reasoning unless the prompt mentions that tag, because a user who asks for the tags expects them in the text.

**Rejected.** Refusing tools for these templates, as the driver for `llama-server` does. A model that follows the described `<tool_call>` format works, and would break.

**Cost.** The start of an answer is withheld while it could be such a call or tag. Each turn of a model without announced reasoning decodes its prompt once.

**Still open.** A call without a control token that follows other text stays text (`TestForeignCallAfterTextIsParsed`), and so does one whose format the template does not render, as with Phi-4-mini. The starts were read from published templates of Llama 3, Mistral, DeepSeek, LFM2 and OLMo 3, but none of those models was run.

**Tests.** `TestCallInModelsOwnFormatIsParsed`, `TestArgumentsInModelsOwnFormatFollowTheirSchema` and `TestReasoningThatTheTemplateDoesNotMentionIsParsed`, with scripted logits. A cluster with `--model` and scripted weights gave the same results.
