# An image in an agent's history got all later requests refused

**Found by** a model-run check of 5be62f35. A tool's SVG file, an expired URL, and in `/v1/messages` a user's image before a compaction each gave 400 for the rest of the conversation.

**Cause.** Only a `file_id` or a forbidden host became a note. `/v1/messages` removed summarized items before it bound their images, and refused the unbound ones. A conversation's stored tool results did not count.

**Fix.** Every failure to load an image becomes a note wherever other media do. That now includes a history with a summary, which may have replaced the tool's result. A user's URL that fails becomes a note once an assistant's item follows it. Only requests that were refused get another prompt, so keyed retries across the upgrade are unaffected.

**Cost.** A failed fetch no longer cancels the request's other fetches.

**Test.** `TestImageRefusals`, `TestExpiredImageURLBecomesNote` and `TestMediaIsAcceptedAfterCompaction` in `internal/gateway/openai`.
