# A response that no client could fetch was billed beside its retry

**Found by** independent model-run checks of 5be62f35.

**How it showed.** An unstreamed stored response without a key lost its gateway, or got `store_unavailable` while its end was being stored. The SDK repeated it, and 400 received tokens were billed as 800. In a conversation, both turns were listed.

**Cause.** Each stored turn counted as resumable, although its client had no ID, and each `done` entry was billed.

**Fix.** Its [bill is deferred](deferred-bills.md) until the gateway is about to answer. Until then the turn cannot be resumed, polls report it as running, and it is erased if the gateway fails. Completions and messages follow the same rule.

**Tests.** `TestUnreceivedTurnIsFree`, `TestResponseRefusedForTheStoreIsFree` and `TestUnstreamedTurnThatTenantEndsIsBilled`.
