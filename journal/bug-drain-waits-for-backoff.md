# A drain timed out beside free memory

**Found by** the simulator, in seed 103635.

**How it showed.** A draining node backed an idle session. Its replacement was refused for lack of memory, which was free a few seconds later. The owner did not try again before the drain's timeout.

**Cause.** The delay after a failed move doubles up to 30 s. Only the owner's own drain and a waiting client were exempt, although every drain ends with the replacement of a buddy. Failed moves for refused turns had doubled the same delay.

**Fix.** The replacement of a buddy that is shutting down is repeated every 250 ms too.

**Cost.** While a drain finds no memory, each of its sessions is planned that often. The background queue still limits the attempts that start.

**Test.** `TestDrainUsesMemoryThatBecomesFree`.
