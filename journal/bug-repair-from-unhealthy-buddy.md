# A new buddy fetched blocks from the unhealthy one

**Found by** the simulator, in seeds 600067937, 700057059 and 700177403.

**How it showed.** One node's block connections were dead. The streams for which it was the buddy paused for over 3 s, and a first token took over 10 s.

**Cause.** A buddy that drains supplies blocks to its replacement, beside the owner. A node that hands its sessions over because it is unhealthy reports the same flag. So about every second request went to the node whose blocks did not arrive, and held its block until a timeout of 0.6 s.

**Fix.** Only a buddy that is shutting down is a source.

**Cost.** The replacement of a buddy whose engine has failed, or that cannot reach etcd, gets all blocks over the owner's link, as after a crash.

**Tests.** `TestRepairAvoidsUnhealthyBuddy`, and the seeds in `TestRegressionSeeds`.
