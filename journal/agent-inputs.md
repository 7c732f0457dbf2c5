# Applying, announcing or refusing each part of an agent's request

## Problem

Requests from real agents showed three kinds of fault. Some input was dropped with a 200: custom tools, compaction items, screenshots and `enable_thinking`. Some was refused although the agent could not take it back: one image from a tool failed every later request. And some changed the start of the prompt: a tool loaded on demand left 3,424 of 42,633 tokens cached, and Claude Code's attribution line left 16 of 20,099.

Agents never read `Tandem-Ignored-Options`. So each part is now applied, or the model is told that it is missing, or the request is refused. The options below were compared by reasoning; only the chosen ones were built.

## Decisions

**Media.** Replacing every image by a note would answer a person's question about a picture with a 200. Replacing only those inside tool results misses chat completions, whose tool messages cannot hold images, so that clients add a user message. The rule is therefore the position: media is refused before the first tool result, and replaced from then on.

**Loaded tools.** The definition becomes text in the message that loads it, and `engine.Tool.IsInMessages` keeps it out of the template while the grammar still has it. Removing such tools on the node would have needed no change in any engine, but `Render` would then not check their schemas, and a bad one would fail during generation. An engine that ignores the flag only misses the cache. With a history of 1,900 tokens, the cached tokens rose from 0 and 16 to at least 1,900 (`TestAgentInputs`). A definition enters the prompt once, or short references could multiply a long one.

**Hosted tools.** Refusing all would stop agents that list `web_search` beside their functions. A request with only hosted tools exists to run one, so it is refused. In any other, the system message names the missing tools.

**Custom tools.** They are functions with one string, which needs nothing from an engine. The gateway decodes that string as it streams. Their grammar is only described.

**Compaction.** The request for a summary is appended to the conversation, and the item carries the summary itself. A reference to a stored turn would expire. The turn has `tool_choice: none`, with which the fake engine's template omits the tools, so there it misses the cache once. Keeping all user messages might not shrink a conversation, so they get a quarter of its size.

**Automatic compaction.** `context_management` was first accepted and ignored, so an agent that relied on it ran into the context limit. It needs a summary and an answer in one response.

| Option | Result |
|---|---|
| Return only the summary, with `pause_turn` | One turn. The SDKs' tool runners continue, but a plain loop on `tool_use` would end without an answer. |
| Generate both at once, and append the summary | No wait, but a summary replaces what precedes it, which would include the answer's tool calls. |
| Send the header after the summary | 2,400 tokens at 40 a second reach nginx's 60 s, and so would every retry. |
| Send the header once the summary is admitted, and attach the answer's turn later | Chosen, for both APIs. Keep-alives are comments until then, because OpenAI's stream helpers require `response.created` as the first event. |

The answer is a second admission, which a draining gateway would have refused in the middle of a stream. A drain therefore refuses requests by their arrival time. An idempotency key also names the summary's turn, so a retry repeats neither. The first design kept the user's messages, as `/compact` does. If those alone exceed the threshold, every later request compacts again, so an automatic summary replaces them too. The threshold costs one count of the input for each request, and a response that has it cannot be appended to its predecessor without reading the history. A wrong guess: that clearing old reasoning could be tested on the fake engine, whose template omits it anyway.

**Responses of a lost session.** The record says only that the session failed, not which turns had ended or been deleted. Any response object would be invented, so each request gets 410. A 404 for those deleted earlier would need a write to etcd for each deletion.

**Referenced items.** A read with `RenewsSession` restarts the idle timeout. Letting every read do so would let a poller keep a session forever. The buddy must know too, or a failover deletes the session at once. A log entry for that would need a new protocol version. Instead, the buddy of an idle session with stored turns restarts its timer at each `Append`, which every reply causes. After a failover, a session that was only read can therefore live one timeout longer.

## Results

Open Responses' compliance tests at commit dce9ddb: all 9 that need neither WebSockets nor images pass, where 1 did. They are not published as a package, so `TestRepliesMatchSchemas` sends the same kinds of request, and validates the replies with models generated from the same specification.

`fake-agent` answered after one tool result, so it could not drive a long run. An instruction in the user's message would not survive a compaction, so the loop is requested in the tool's description. A wrong guess: that Claude Code turns its tool search off for a custom base URL. Version 2.1.361 does not, and the fake model called its first tool instead, which starts subagents without end. The test turns the search off. That version also assumes a context of a million tokens for an unknown model, hence the setting in the docs.
