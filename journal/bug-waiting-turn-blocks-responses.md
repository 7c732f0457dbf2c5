# A turn that waits for the last old node blocks its session's earlier responses

**Found by** an independent model-run check of the [fix for rollouts](bug-rollout-ends-turns.md), which caused it. It is open.

**How it shows.** The last node with the old weights crashes and stays away. Completed responses in the sessions of its turns get 503 for up to 10 minutes, and so does each request that continues one.

**Cause.** An owner whose turn cannot run answers every request for events with a retry, whichever turn it names.

**No fix has been tried.** A read of a finished turn could pass. The earlier fix stays, because the session used to be lost.

**Test.** `TestKnownIssues/waiting_turn_blocks_responses`, which is expected to fail.
