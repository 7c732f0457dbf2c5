# A typing error in a quota revoked a key

**Found by** an independent model-run check of the clients. Changing `streams=200` to `streams=1,000` gave the tenant 401.

**Cause.** An earlier fix applied the valid lines of a bad file, so that a removed key stops working, and skipped the others.

**Fix.** A key that still starts an invalid line keeps its previous tenant and quotas. The cost is that a key is revoked only by removing its line or commenting it out.

**Test.** `TestKeyOnInvalidLineStaysValid`.
