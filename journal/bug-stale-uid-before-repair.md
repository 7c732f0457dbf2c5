# Before a repair, a deleted session's UID got 503

**Found by** an independent model-run check of the operator's tools. Between a cell's restore and its repair, an ID was deleted and created again. Requests with the earlier UID got `directory_unavailable` instead of 404.

**Cause.** The search of all cells found the later session, and took its cell's 404 for a race with a delete. It repeated that 16 times.

**Fix.** The search compares the UIDs. It costs nothing.

**Test.** `TestFixedIssues/stale_uid_before_repair`.
