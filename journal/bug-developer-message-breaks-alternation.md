# A developer message still breaks a compaction's alternating roles

**Found by** an independent model-run check of [the earlier fix](bug-compaction-breaks-alternation.md), with a synthetic template.

**How it showed.** A compaction left the roles user, developer, user. A template that requires alternating roles, but accepts later system messages, refused that with 400.

**Cause.** Only adjacent user messages are joined.

**State.** Fixed: an engine [inlines later system messages](normalized-conversations.md) for such a template. The test is `TestLaterSystemMessageKeepsItsRoleIfTheTemplateHasOne`.
