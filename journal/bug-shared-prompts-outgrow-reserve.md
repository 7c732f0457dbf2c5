# Sessions with shared prompts did not survive a second rack's loss

**Found by** an independent model-run check of replication and admission. 6a90e0b has it too.

**How it showed.** Six nodes on three racks were filled with groups of six sessions that share a prompt. One rack failed and returned. The loss of the next ended 13 to 25 of 126 sessions with `protection_lost`.

**Cause.** Admission counted a shared block once on each node. Repairs and moves place each session by itself, so a group's copies spread, and each new node needed the whole prompt.

**Fix.** A new turn must fit with each shared block counted once for each of its turns. No block can be on more nodes than there are, and at least two members reserve it, so the count stops at half of the survivors. Repairs and moves are checked against the real memory, because they only make the copies that were reserved.

**Rejected.** Keeping a group together would need every kind of move to follow a sibling, which a popular prompt's slots forbid.

**Failed attempts.** Applying the higher count to moves too left sessions on one rack after the third fault. A simulator test passed without the fix, because its groups shared too little from the start.

**Cost.** That cluster admits 48 such sessions instead of 126. In a large cell, running turns gain almost no admission from sharing, which the sizing in the manual never assumed. Stored blocks are still shared.

**Tests.** `TestFixedIssues/shared_prompts_after_rack_loss`, and `FuzzIndex` for the count.
