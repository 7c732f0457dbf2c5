# `check-engine` failed if an engine took over a minute to start

**Found by** the first model-run check on a GPU.

**Cause.** The check restarts the engine, and applied the timeout for events to the loading of its model. It also printed nothing meanwhile.

**Fix.** As for a node, loading may take any time. The command prints each step.

**Test.** `TestEngineMayLoadForAnyTime`.
