# A user's text could imitate a later system message

**Found by** a model-run check of 5be62f35. With a template that allows a system message only at the start, a user's `<system>` text gave the same 39 tokens as the operator's message.

**Cause.** The engines put such a message between `<system>` tags in a user's text, and escaped nothing.

| Option | Result |
|---|---|
| Escape `<system>` in other texts | It changes ordinary files, such as a `pom.xml`, which an agent must quote exactly. |
| Move the message into the first one | It loses its position, and each one makes the whole context miss the cache. |
| A tag that ordinary files lack, and that is escaped in other texts | **Chosen.** |

**Fix.** The tag is `<operator:system>`. In users' and tools' texts and in names, `[` replaces its `<`, in any case and with any spaces. That keeps the length, and so the offsets of images. The gateway's prompt is unchanged, and with it the IDs of tool calls and the digests of keyed retries.

**Cost.** Such conversations miss the cache once after the upgrade, from their first later system message on. Whether a model obeys a lookalike was not measured: only a template's own control token rules that out.

**Tests.** `TestOnlySystemMessagesHaveTheirTags` in `engine`, and `test_imitated_system_message` in `engine/vllm`.
