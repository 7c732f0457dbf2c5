# New endpoints ended a cell's drain

**Found by** an independent model-run check of the operator's tools.

**How it showed.** `tandem cell add 1=ENDPOINTS`, the step after replacing a coordinator, made a draining cell active. It then got half of the new sessions.

**Cause.** The command kept only the state `active`, with or without endpoints.

**Fix.** Only the form without endpoints ends a drain, as documented.

**Test.** `TestNewEndpointsKeepTheDrain` fails without the fix.
