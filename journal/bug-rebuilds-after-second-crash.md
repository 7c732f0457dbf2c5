# A second crash during repair pauses streams for 10 s each

**Found by** an independent model-run check of the documented caveats. **It is open.**

**How it shows.** Two of four nodes crash 2 s apart, before the standbys of 100,000-token contexts have their blocks. Streams pause for 8, 18, 28, 38 and 48 s, and none is lost.

**Cause.** Both complete copies of those sessions are gone, so the successor must prefill them. At 10,000 tokens a second for the whole node, each takes 10 s.

**Why nothing was changed.** No code was tried, because each option fails by calculation:

| Option | Result |
|---|---|
| Copy faster | One context has 410 MB, which takes 3.8 s of a whole link budget. The second crash comes after 2 s. |
| Spread the rebuilds | A block depends on all before it, so one context still takes 10 s. |
| Interleave the rebuilds | All five streams would pause for 48 s. |
| Hold tokens until three copies exist | The first crash would pause streams for the whole repair. |
| End the stream with `session_unavailable` | A chat completion cannot resume, so it would lose a turn that now continues. |

Meanwhile the client gets keep-alives, and the session reports `protection: repairing` and `complete_copies: 0`. The node logs each rebuild, and the cluster's health is `critical` after a pause of over 3 s.

**Test.** `TestKnownIssues/crash_before_standby_has_blocks`, which is expected to fail.
