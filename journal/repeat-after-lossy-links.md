# Repeat of the independent check, after the work on lossy links

Detection, placement and the parsing of requests had changed, and the docs were rewritten. The [acceptance tests](../test/acceptance/README.md) were therefore compared with the promises again, extended and run, without reading the implementation. All figures are measured, on 14 vCPUs of a shared machine.

No run had a wrong event, a gap or status above the limit, or an excess of the link budget. The check is **not clean**, however: one test still fails, and only a part of the suite ran after the last two fixes.

## New tests

| Test | Workload and faults |
|---|---|
| `RequestsOnFaultyLinks` | Creates, turns and deletes while one node loses 10 to 80% of its inbound or outbound packets, or has 0.1 to 10 Mbit/s |
| `RepeatedRackLosses` | 12 losses of one of three racks, with agents and 100,000-token contexts in 1 KiB blocks |
| `RollingRestartWithFullMemory` | Agents that exceed `--memory`, through drains of each node and each rack |
| `BodyEncodings`, `UnpairedSurrogates` | One text with random escapes, white space, key order and content encoding. Its tokens must be equal, and in the first test also its replays and cache hits. `br` and `zstd` use only uncompressed blocks. |
| `BodyLimits` | Both sides of the limits of size, values and nesting |
| `TokenLimitAboveContext` | Limits up to 2^63 - 1, with -1 to 400 free tokens |

## Runs

| Commit | Tests | Failures, by number below |
|---|---|---|
| be44533 | `-long` and the new tests, at once and at times on overloaded CPUs | `Agents/two_buddies` and `RepeatedRackLosses` (1), `TokenLimitAboveContext` (2), `BodyLimits` (3, 6), `Configurations/two_racks` (4), `PopularPrefix` (5) |
| 6eaecdc | `-full-size`, `NetworkFaults`, `RandomSplits`, `RealModel`, `Agents`, `PopularPrefix` and the two new rack tests; `BodyLimits` and `UnpairedSurrogates` 20 times | `Agents/one_buddy` (1), `BodyLimits` in 19 runs (3) |
| 8676767 | Default, `-long`, `-namespaces` with `packet_loss` four times, `-full-size`, `RealModel`; `Dense/eight_nodes` and `Large` on the bridge | `Agents/two_buddies` (1), `TokenLimitAboveContext` (2), `BodyLimits` (3) |
| 9646d33 | Default, `BodyEncodings`, `UnpairedSurrogates`; `BodyLimits` 20 times | None |
| fb34f8e | Default, `Agents/one_buddy`, `Agents/two_buddies`, `RepeatedRackLosses`, `Branches`, `PopularPrefix`, `SharedContexts`, `ResponseChains` | None |

Not run: `TwoCrashesAmongIdleSessions` with 60,000 instead of 6,000 sessions, and the other two Dense scenarios on the bridge.

| At 8676767, longest in ms | Gap | Wait for a status |
|---|---|---|
| 2 to 50% loss, four runs | 238, 508, 544, 574 | 903 |
| 10 to 80% loss, inbound; outbound | 661; 751 | 602; 1,104 |
| Throttled links | 1,117 | 1,531 |
| Cutoffs; partial cuts; splits | 792; 779; 1,774 | 1,144; 2,142; 947 |
| Dense on 8 nodes; on 16; Large | 183; 294; 148 | 637 |
| Real model | 510 | 281 |

## Findings

1. **A branch or edit that starts during its parent's failover or repair misses the cache.** It happened in each of the three runs of `Agents`, once among thousands of turns, and in one of three runs of `RepeatedRackLosses`. The requests started 28 to 363 ms after the crash of the parent's owner or buddy, and prefilled 900 to 33,700 old tokens. The worst waited 5.5 s. The logs suggest that the branch goes to a new follower that lacks the blocks. fb34f8e addresses it. The one later run passed, which is weak evidence for so rare a failure.
2. **A token limit of 2^31 - 1 or more is refused**, with a message that names 4,194,304 tokens, although the docs let it exceed the context. 128,000 works. Also, `/v1/messages` reports an oversized input as `context_too_large`, and the docs say `context_length_exceeded`. `TokenLimitAboveContext` always failed.
3. **A body above 25 MiB got a connection reset instead of the 413**, as at 4db5984. The first run passed by chance, and only repetition showed it. 9646d33 fixed it.
4. **A deleted turn had no usage record**, when a rack was killed 3 ms after the DELETE began. The docs allow that. 8676767 lets the buddy write it, and it has not recurred, but no acceptance test forces that timing.
5. **One of 100 conversations missed a popular prefix.** The CPUs were overloaded, and one node saw 0.9 s of silence, so the lookup's 250 ms probably expired. The three later runs passed.
6. **A mistake in the test:** block headers enlarged a 25 MiB body beyond the limit, which also applies before decompression. The test now skips those encodings at that size.

In one run of `Agents/two_buddies`, three nodes prefilled at about their limit for 30 s, and first tokens took up to 17.5 s, while the four nodes with repeated faults did far less. Affinity may ignore the prefill queue. No test limits that wait.

## The docs against the design

- Promise 3 has no exceptions in the design. The guarantees list several, including a rack of 40 nodes with etcd's leader, and long turns that outgrow memory. The one for packet loss was removed during this check.
- At be44533, the sizing page computed 9 to 24 bytes of log for a token, and the benchmarking page 5 to 12. Large had 68, 66 or 60 streams, depending on the paragraph. The README and the performance page cited ten commits.

After this check, the gateway stopped bounding the token limit of a conversation, and `/v1/messages` got the documented code. `TestTokenLimitAboveContext` then passed.
