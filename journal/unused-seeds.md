# 320,000 unused seeds

The simulator ran seeds from 950,000,000 at dc4eccef. No run lost, forked or changed a token. 36 failed another check, which ends a run, so the rest of those runs is unchecked.

| Test | Seeds | Failed checks |
|---|---|---|
| `TestSeeds` | 200,000 | 6 long pause, 6 unused blocks, 4 planned move repairs, 1 wrong `no_capacity`, 1 link budget |
| `TestHybridSeeds` | 50,000 | 2 long pause, 2 unused blocks, 2 planned move repairs |
| `TestSeedsWithStore` | 40,000 | 7 unnecessary rebuild, 1 drain timeout |
| `TestSeedsWithQueue` | 30,000 | 3 unjustified cancellation, 1 no recovery |

None is fixed, and `TestRareSeedsOfVariants` lists five of them. Only the cancellations were traced, because they looked like losses:

- In 950023381 and 950025898, another client deleted the session during a reconfiguration, and the stream ended as `cancelled`. The check permits that only after a fault.
- In 950029706, the gateway abandoned an attempt to continue a conversation. The next attempt had the same nonce, and found that turn cancelled. By the gateway's code, the client gets `session_unavailable`.

In 950004573, a request waited for its first token for 10 s, at which the check ends the run. In 950020539, two copies of a session stayed on one rack.
