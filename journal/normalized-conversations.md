# The gateway normalizes conversations and validates requests once

**Problem.** Requests to 369a5d5 gave the model another prompt than the client meant. With `smollm2`, two results in completion order were paired with the wrong calls, and the text parts `12` and `34` became `1234`. llama.cpp's engine repaired roles with three probes and still refused user, developer, user. vLLM's repaired none, or moved every developer message to the start, which loses the cache.

## Where to repair

| Option | Result |
|---|---|
| Each engine repairs what its template needs | The state of 369a5d5: two implementations with different gaps, and none for a third engine. |
| Engines declare what their templates accept, and the gateway repairs only that | Keeps the system role for a later instruction where a template has one. Not built: it needs probes in every engine, and a prompt would depend on which nodes are registered. |
| The gateway always produces the strictest form | Built first, and replaced; see below. |
| The gateway repairs all but a later system message, and an engine inlines that if its template needs it | **Chosen.** `normalizeMessages`, and one probe in each engine. |

In the strictest form, a later instruction was a user's text between tags, also for templates that have the role. Any user or tool could then imitate an operator. Escaping the tags was rejected, because it changes the text: a `pom.xml` has `<system>` and `<developer>` elements, and an agent must quote a file exactly to edit it. Only a control token cannot be imitated, and only an engine knows whether its template has one. Nodes are also upgraded before gateways, so an engine without the repair refused the later system messages that a gateway of 369a5d5 sends.

The probe renders nine messages, and requires all their texts in order. That detects a template that refuses, omits or moves a system message. With such a template the tags remain, and can be imitated. The effect on a model's answers was not measured.

The result for the messages before an answer does not depend on later ones, so the cache stays. `TestRandomConversationsKeepTextAndPrefix` checks that, the order of roles, and that no text is lost, on 2,000 random conversations. A turn that is appended to a stored response uses the same function on the previous output and its own items. It takes the whole history if a result names no call of that output.

`fake` and `fake-random` get the client's messages unchanged, because their outputs are fixed. A gateway of 369a5d5 and a new one, on the same nodes, got 1,737 requests for `fake` that were generated from the SDKs' types (measured). The outputs differed only for items whose reading had changed: built-in tools, their results and statuses, `configuration_update` and `tool_changes`.

A node of 369a5d5 identifies a repeated request by its messages. So a retry with an `Idempotency-Key` that reached a gateway of the other release got 409 if normalization changed its conversation (measured). Putting only the body's hash into the digest would have given 409 to every retry across the two releases of nodes. A turn now saves that hash beside the digest, and either one identifies a retry. Gateways of both releases send it, and nodes are upgraded first, so the 409 remains only with a node of 369a5d5. The IDs of tool calls hash the prompt, so such a retry can get other IDs.

## Parse, then validate

`completion.Options` validated while it parsed, so checks that depend on stored items were closures that ran later, and the order of the parser's calls mattered. Parsers now only record. `Options.Validate` takes the whole conversation and the model, and returns a `Plan`, from which alone an operation can be made. An appended turn validates its own items, and takes the whole history on any refusal.

Changes of tools, format and effort are then plain data on items, and survive storage and compaction. A call of a built-in tool is marked in a new field of the stored metadata: a gateway of 369a5d5 has no events for a new value in the existing one.

## The walk of the SDKs' types

`test/sdk/python/request_fields.py` sends every field and union member of the request types. With a seed, the ID of `fake-agent`'s tool call hashes the messages and all parameters, so a black-box test can tell whether a field is applied. It takes 20 s on two cores (measured). Its first version visited a type in every context, and took 66 s. It found that the plain results of Anthropic's hosted tools were omitted, and that a tool result with `toolset_name` and no content was refused.

## Wrong guesses

- Accepting `agent_message` seemed enough for Codex's subagents. Codex 0.183 marks the task as encrypted in the tool's schema, and returns the model's argument as an `encrypted_content` part. The subagent got 200, and a note in place of its task. The gateway now reads such a part, unless it starts like OpenAI's ciphertext.
- Three parts of streams do not fit the types of the Python SDK, and were left. The JavaScript SDK has code for the `keepalive` event and for a chunk with a custom tool's call, so both are in OpenAI's format. Python's `get_final_completion()` fails on any such chunk, because it reads an attribute of a dictionary, and it would otherwise drop the call. A chunk before the last has no finish reason to report.
- Joined messages first had every author's name in their text. A second author then changed the start of the message, and 0 of 5,260 tokens were cached instead of 5,248 (measured with `fake-agent`).
