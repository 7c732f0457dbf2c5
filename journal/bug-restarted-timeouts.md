# Moves restarted the idle and abandon timeouts

**Found by** independent model-run checks of the core and of clients' records.

**How it showed.** During rolling restarts, 20 of 20 sessions outlived `--idle-timeout`. A turn without a reader was billed 765 tokens instead of 440 after its buddy crashed.

**Cause.** A new holder counted the idle time from the arrival of its copy. An owner counted each seal as a reader, which restarted the abandon timeout.

**Fix.** Each Append of an idle session states the elapsed idle time, and the follower converts it to its own clock. A seal pauses the abandon timeout, and leaves at least a second of it.

**Rejected.** `Follow.LogAge` has a similar value, but misses the reads that renew a stored response, and counts an erasure as a use.

**Cost.** None in normal operation. A turn without a reader still outlasts the timeout by the time that its failovers waited, in which it generates nothing. A move from a node of the previous release restarts the idle timeout once more.

**Tests.** `TestEpochChangesKeepIdleTimeout` and `TestEpochChangesKeepAbandonTimeout` in the simulator.
