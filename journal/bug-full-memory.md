# Three open effects of full memory

An independent model-run check of the fixes found these. The causes are from reading the code, and no fix has been tried. The tests are in `TestKnownIssues`.

| Symptom | Cause | Test |
|---|---|---|
| After an upgrade with 5,600 one-token sessions on 16 MiB nodes, 40 of 40 next turns got 503. | A session now counts its real heap, so the inherited sessions exceed the limit for turns. | `upgrade_with_full_memory` |
| After two crashes in a full cluster, surviving streams paused for 5.2 s, against 2.8 s before. | They need the memory of the sessions that must end, and none may end before the registrations expire. | `two_crashes_with_full_memory` |
| A turn that had reserved its `max_tokens` got `session_unavailable` beside turns without a limit. | A node suspends the turn with the highest UID, whether or not it is reserved. | `reserved_turn_is_suspended` |

The first two are costs of fixes, which stay because the bugs that they fixed exceeded `--memory` and ended healthy sessions.
