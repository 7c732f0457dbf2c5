# Moved data of a restored cluster of 6a90e0b is refused once

**Found by** an independent model-run check of the [fix for copies from 6a90e0b](bug-partial-copy-votes.md), whose cost it is. It is open.

**How it shows.** A cluster of 6a90e0b that was once restored is moved to other disks and upgraded in one stop, and `origin` is deleted as documented. Its coordinators write `origin` again, wait, and log that it must be deleted. A second deletion makes them start with all data.

**Cause.** That cluster has no `token` file, so without `origin` its directory holds only `member/`.

**Why it stays.** Those files equal an outdated copy of `member/`, which must not vote. No rule on them can accept one and refuse the other. Accepting them once all peers are in the same state would start a cluster from outdated copies of all members without the operator's consent. Waiting loses nothing, so the changelog has an upgrade step instead.

**Test.** `TestMovedDataWithoutTokenIsAccepted`, expected to fail. It also requires that the second deletion works.
