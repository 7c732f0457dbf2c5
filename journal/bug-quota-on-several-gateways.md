# Short turns on several gateways exceeded a quota

**Found by** an independent model-run check of the documented caveats.

**How it showed.** With `streams=20`, a tenant sustained 28 to 47 turns of 0.4 s on 4 to 8 gateways.

**Cause.** A report did not say which turns it included, so a gateway subtracted all that it had finished in the last 2.75 s. That hid the other gateways' turns. See [quotas](quotas.md).

**Fix.** Reports list the running turns by the gateway that started them. A gateway replaces its own part by its exact count. That alone would let every gateway take all free quota in each report interval, so after an excess the gateways divide what becomes free, until the tenant has been below its quota for 2.75 s. The context bytes of unstored turns are treated alike.

**Cost.** A tenant that keeps several gateways saturated with short turns gets 75 to 100% of its quota: a mean of 15.6 of 20 on 8 gateways. One gateway stays exact. Reports have one more field, which the previous release ignores. A burst within one report interval can still exceed a quota.

**Test.** `TestShortTurnsOnSeveralGatewaysKeepQuota`.
