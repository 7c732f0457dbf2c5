# A developer message still breaks a compaction's alternating roles

**Found by** an independent model-run check of [the earlier fix](bug-compaction-breaks-alternation.md), with a synthetic template.

**How it showed.** A compaction left the roles user, developer, user. A template that requires alternating roles, but accepts later system messages, refused that with 400.

**Cause.** Only adjacent user messages are joined.

**State.** Fixed: the gateway [normalizes every conversation](normalized-conversations.md). The test is `TestConversationsAreNormalized`.
