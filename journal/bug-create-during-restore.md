# A create just after a restore gets session_lost

**Found by** an independent model-run check of the fixes to restores. It is open, and has no test.

**How it shows.** Three creates with new IDs got 410 `session_lost`, in 2 of 10 restores of a snapshot that was seconds old. No control was run, and 6a90e0b was not compared.

**Suspected cause.** `buildOperation` stamps a create with the cluster ID that the node knew before the restore, until it has registered again. The snapshot's guard key still lets that create pass. No fix has been tried.
