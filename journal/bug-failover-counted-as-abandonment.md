# A turn was cancelled because its failover had to wait

**Found by** an independent model-run check of the core.

**How it showed.** After the buddy and the coordinator had been stopped for 65 s, a turn whose client kept reconnecting ended as `cancelled`, after 54 of 200 tokens.

**Cause.** A sealed owner drops its readers and refuses new ones, and counted that time toward `--abandon-timeout`.

**Fix.** The timeout is paused while the owner cannot serve a reader. The first fix restarted it instead, which was [another bug](bug-restarted-timeouts.md).

**Cost.** None.

**Test.** `TestFailoverWaitIsNoAbandonment` in the simulator.
