# 64 status requests took a gateway over 2 GiB

**Found by** a model-run check, with one evicted session that has 46 MiB of images.

**Cause.** Each request loads the whole log, and only the number of a tenant's loads was limited.

**Fix.** A load of 1 MiB or more first takes the size that the listing shows from its tenant's 64 MiB and the gateway's 192 MiB, and waits if it must. That wait is not part of the store's timeout. Sharing one load among requests was rejected: a request may only use a load that started after it arrived.

**Cost.** A tenant's largest sessions load one after the other.

**Test.** `TestTenantLoadsOneLargeSessionAtATime`.
