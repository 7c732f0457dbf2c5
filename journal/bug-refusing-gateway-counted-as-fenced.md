# A gateway that refused connections counted as fenced

**Found by** a search for other places that take a refusal for a crash.

**How it showed.** In the simulator, a client got an event of epoch 1 after the owner of epoch 2 had begun to deliver. The bytes were the same, but two owners delivered at once.

**Cause.** A new owner did not wait for the lease of a gateway whose address refused connections. A firewall does that too, while the gateway still hears the former owner.

**Fix.** The gateway must also have lost its registration.

**Cost.** If a gateway crashes together with a member, its sessions wait for both leases, about 1.1 s.

**Test.** `TestFormerOwnerIsFenced`, from seed 100 on. Seed 106 failed before.
