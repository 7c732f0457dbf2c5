# Dropping protocol 4

Release 5be62f35 speaks protocols 4 and 5, and this code speaks 5 and 6. Protocol 4 was a second voting protocol that ran only during an upgrade from 369a5d5: its owners named the standby in a separate field and granted it a vote between turns (rule 25).

## What went

The granted vote, `Record.Standby`, the fixed lag of 256 tokens, buddies that give up a running turn's blocks, nodes without bundles, and the gateways' refusals of `n`, `return_token_ids`, `/tokenize` and `cache_salt` for old nodes. The tests of exactly those went with them. The other simulator seeds kept their results.

## What stays, and why

| Kept | Reason |
|---|---|
| One zero byte in each `Append`, and one number in a load report | Members of 5be62f35 read them. |
| `Member.AppliesCacheSalt` | Gateways of 5be62f35 refuse a salt without it. |
| The readers of old usage logs, sources and prompt forms, and llama.cpp's mapping of the role `developer` | Logs and sessions that 369a5d5 started can outlive two upgrades. |
| The chart's adoption of the old manifests | 5be62f35 did not require it. |

A record with a `standby` field still decodes. Its owner spoke protocol 4, so it has ended before a member of this code can join.

## The upgrade test

It ran without a store, keys or cells, which hid that a rollback lost the UIDs of restored sessions. It now has two tenants, and also rolls a cluster with two cells, a store and a resident timeout of 5 s. Keyed requests of all APIs must give equal IDs, calls and log probabilities on the gateways of both releases.
