# One of two simultaneous replacements exits

**Found by** an independent model-run check of the operator's tools. Two of five coordinators started at once with empty directories, and one exited with `member count is unequal`.

**Cause.** The other changed the membership between this one's addition and etcd's validation of the list.

**Failed attempt.** Repeating the join after that error passed 18 of 20 runs. In the other two, a coordinator exited with `etcd stopped`, as a removed member does. That was not explained, so the change was undone. It is open; another start joins.

**Test.** `TestKnownIssues/replace_two_coordinators`. Three rounds inside one process did not show the bug.
