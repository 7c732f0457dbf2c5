# A `tool_choice` that named one function returned several calls

**Found by** a model-run check with SmolLM2, which repeated the call until its token limit. OpenAI documents a forced function as exactly one call.

**Cause.** The choice became "required, and only this function", which permits parallel calls.

**Fix.** The gateway marks such a request, and the node sets `single_tool_call` for the engine. Anthropic's choice of one tool keeps parallel calls, as its documentation says.

**Rejected.** Setting that parameter in the gateway would change the request's digest and its call IDs, so a keyed retry would get 409 during an upgrade. Inferring it from one allowed function would also limit `allowed_tools`.

**Cost.** One field in requests and turns, which the previous release ignores.

**Test.** `TestForcedFunctionIsCalledOnce`.
