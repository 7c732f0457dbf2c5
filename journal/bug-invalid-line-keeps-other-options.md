# One invalid key line kept every tenant's removed options

**Found by** an independent, model-run check of the operator's procedures.

**How it showed.** A tenant's short `idle-timeout=` was removed while another tenant's line had a misspelled option. 10 of 10 new sessions were still deleted at that timeout.

**Cause.** After any error, each tenant inherited its omitted options from the previous file.

**Fix.** A line whose only fault is an option affects the tenant that its name or key identifies. A line with another fault may belong to any tenant, so all still inherit then.

**Cost.** None.

**Test.** `TestInvalidOptionKeepsOnlyItsTenantsSettings`.
