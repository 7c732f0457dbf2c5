# Regression tests on the release

Outside checks found faults in 6a90e0b. Most tests of the fixes had run only on later code, so nothing showed that they detect those faults. We ran them on 6a90e0b, once each. Tests of processes used its binary. The others were copied into an export of its source, with the simulator's fault hooks and without assertions on fields that it lacks. Its product code was unchanged. A star marks a test that this audit added or corrected.

| Fault | `Test…` | Result on 6a90e0b |
|---|---|---|
| Slow nodes end sessions | `StarvedNodesLoseNoSession`, `SlowNodesLoseNoSession` | Of 3,000 sessions, 334 `protection_lost` and 488 `session_lost`. Simulated: 25 to 38 failed sessions with each of 6 seeds. |
| A stalled node blames its engine | `StalledNodeDoesNotBlameItsEngine` | `3 engines count as stuck` |
| Unread replies are unbounded | `UnreadInputItemsAreCharged` | `276824064 unread bytes, expected at most 268435456` |
| Rendering is unbounded, and outlives its requests | `RenderingEndsWithItsGateway`\* | `200 requests run 200 render jobs`, also after the gateway's crash |
| A node charges no payload or reply to its tenant | `TenantHoldsHalfOfTheMemory`, `DeferredRepliesAreChargedToTheirTenant` | Not run: they test accounts that it lacks. |
| A listing stalls a node | `ListingIsPagedAndSurvivesRemovals` | Not run: it has no pages. In `BenchmarkOperatorReads`, listing 100,000 sessions is one call of 64 ms. |
| A failing tokenizer strands sessions | `FailingTokenizerHandsSessionsOver` | `LastEventID is 2 and IsReady true, expected 4 and false` |
| The simulator's renewal interval hides refusals | `CreateOutlastsElection`, with production's interval | `0 successful replies` in 6 of 20 phases |
| A gateway's crash looks like a complete answer | `LoadBalancersReportGatewayCrash` | `the Go SDK took 26 events for a complete stream`, and the Python and JavaScript scripts failed too. This needs nginx, with HTTPS or a TCP proxy. |
| A lost session's responses have an invented state | `ResponsesOfLostSessionAreGone`\* | 200 `failed`, for a completed response and for a deleted one |
| Strict schemas give invalid output | `GeneratedSchemas`, `UnenforceableKeywordIsAnErrorOnlyIfStrict` | 48 of 600 schemas fail; `error <nil> does not name oneOf` |
| Templates read the clock | `TemplateCannotReadTheClock` | The prompt has the current time. |
| A template cannot find `</think>` | `ReasoningInsideAnAnswerReachesTheTemplateAsReasoning` | Earlier reasoning stays in the prompt. |
| Parts of a request are dropped | `AgentInputs` | 200 with ordinary text for a custom tool, a compaction trigger, `enable_thinking` and a hosted search |
| Screenshots are dropped | `OmittedInputIsReportedToClientAndModel`, without the file that the release refuses | No error, and the prompt lacks the screenshot's call, the search and any notice. |
| Status forgets losses, and counts caches | `StatusKeepsLossesAfterGatewayRestartAndOmitsCaches` | 4 failed sessions instead of 3, and none after the restart |
| Status misses stalls | `StatusReportsPausedGateway`\*, `StatusReportsStallAfterQuorumReturns`\*, `StatusReportsStallWithoutFailover` | `Health: healthy` in each. The copy of the last froze the nodes for 3.5 s, because a longer freeze loses the session there. |
| `MEMORY` omits logs | `MemoryUseIncludesLogs`\* | Not comparable: a member's load has no field for them. |
| A replaced node keeps running | `ReplacedNodeDrains`, `UnregisteredBuddyHasName` | No drain within a minute; `the buddies are ["node-1" ""]` |
| A request is billed twice, or after its refusal | `StalledContinuationIsBilledOnce`\*, `Seeds` | `3 records after a recreated turn, expected 2`; `2 records after a refused turn, expected 1`. Two of 3,000 seeds bill a superseded turn. |
| A turn outlives its gateway | `TurnEndsWithItsGateway`, `MovesRestartNoTimer` | The turn has not ended 1 s after the crash, nor after 64 s with three moves. |
| A gateway's stale count is final | `UsageMatchesWhatClientsReceived` | Outcome `session_lost` instead of `running`. `UsageCountsEachTurnOnce` cannot run without `tandem usage`. |
| Undelivered tokens are billed | `UndeliveredOutputIsNotBilled`\* | The gateway bills output as `protection_lost`. |
| A crash leaves no usage record | `SuccessorWritesOnlyUnwrittenRecords`, `MovesRestartNoTimer` | Two turns have one record with a stalled log, and three without. A running turn has none after 59 s. |
| Any `Host` is served | `GatewayWithoutKeysRefusesPublicHostNames` | No refusal of `rebound.example:8080` |
| Public metrics name tenants | `OnlyMembersSeeTenantsInMetrics` | `tenant="acme"` without a certificate |
| An invalid line keeps a removed key | `KeyFileReload`, `Tenants` | `malformed: validity of old-secret-… is true` |
| Three faults of the systemd units | `deploy/test/systemd.sh` | Not run: it needs network namespaces, which this audit did not use. It [failed with each fix removed](deployment.md). |
| Nodes are upgraded before coordinators | `deploy/test/kubernetes.sh` | Not run, for the same reason. The release's recipe lists the racks first, and the test expects the coordinators. |
| An unsupported etcd passes | `UnsupportedVersionIsReported`, reduced to the release's probe | `version 3.4.40 has error <nil> and log ""` |
| Random keys are refused | `ShortestRandomKeysLoad` | 3,341 of 5,000 with all ASCII symbols |
| Harmless options are refused | `AcceptedOptions`, `CacheLifetimesAreReportedAsIgnored`, `FieldsThatRepeatValidOnesAreAccepted`, `CompressedBodies`\* | Each stops at its first refusal: `ttl`, `prompt_cache_retention`, `messages[0].text`, `Content-Encoding: none`. |
| Relayed bytes exceed the link budget | `Seeds` with 81720, `StalledRelayKeepsBudget` | 635,107 bytes in a second, over 625,000; 17 of 60 seeds fail. |
| A test depends on its seed | `ReturningRackRestoresTakeoverReserve` | 2 of 24 seeds fail its condition on balance, and none that on the reserve. The former was deleted with [moves for balance](no-moves-for-balance.md), and all 24 now pass. |
| A test failed on a busy machine | `InexactRebuild` | Not reproduced: 6 runs of each version passed on one core beside a busy loop. |

## Findings

- **`TestStalledContinuationIsBilledOnce` passed on 6a90e0b.** Its think time was on the wrong turn, so both turns ended before the stall. With that corrected, a standby now takes over before the gateway abandons the continuation. The test therefore also stalls the standby, and requires each of its three outcomes to occur. The fix itself was right.
- **Rendering still outlived a crashed gateway**, which cannot withdraw its calls. 16 jobs kept running, with further calls queued behind them. A node now drops them when the gateway's address refuses a connection.
- **No check ran three acceptance tests**: `RealModel`, `OverloadWithLongPrompts` and `RequestsRaceDoubleCutoffs`. They are now part of `.ci/run extended`.
- Three symptoms are tested only through their presumed causes: a bill after a 404, a 429 after a gateway's crash, and an unnamed buddy after a drain during a partition.
