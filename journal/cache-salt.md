# Separating caches by a salt

## Problem

Tandem's block keys start from the tenant, but vLLM has a prefix cache of its own, which all tenants shared. A prefill's duration could reveal another tenant's prompt. Proxies that serve many users with one key send `cache_salt` for the same reason, and it was refused.

## Decision

Each `start` has a `cache_scope`, a hash of tenant and salt, which vLLM's engine passes as its own salt. A session keeps the salt of its first turn. A request with another salt starts a new session, and the salt also enters the hashes by which a gateway finds prefixes.

| Option for Tandem's blocks | Outcome |
|---|---|
| Add the salt to the root of the key chain | Not built. A node of 369a5d5 would compute other keys and discard every block of such a session, so a rollback would stop its stream at the lag bound. |
| **XOR the salt into the stored key, and send the unsalted one** | Salted sessions share nothing in memory or on disk, and block headers are unchanged. A salted stream of 900 tokens ran through a rollback of all three nodes with a longest gap of 70 ms (measured once, on one machine). |

A node of 369a5d5 would share a salted session's blocks, so the gateway refuses `cache_salt` while one serves the model. Sessions that a rollback moves there lose their separation.
