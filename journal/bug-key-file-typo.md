# A typing error in a quota revoked a key

**Found by** an independent model-run check of the clients. Changing `streams=200` to `streams=1,000` gave the tenant 401.

**Cause.** An earlier fix applied the valid lines of a bad file, so that a removed key stops working, and skipped the others.

**Fix.** A key that still starts an invalid line keeps its previous tenant and quotas. The cost is that a key is revoked only by removing its line or commenting it out.

**Incomplete.** An independent model-run check of the operator's tools still lost a key to `KEY, acme`, `"KEY" acme` and `acme KEY`, and all keys to a failed download's HTML. 6a90e0b kept them. Those lines now keep their key, and an invalid file without a known key or any line of the form `KEY TENANT` counts as unreadable. The first version ignored known keys there, so a further check found that a removed key stayed valid if the only other line was mistyped.

**Rejected.** Keeping a key that appears anywhere on an invalid line would defeat `// KEY acme`, by which an operator means to revoke it.

**Test.** `TestKeyOnInvalidLineStaysValid`.
