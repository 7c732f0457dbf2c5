# Journal

Each entry records one design decision or measurement, with its options, numbers and mistakes. An entry describes the code of its time. [Architecture](../docs/architecture.md) describes the present. An entry that is marked as replaced names its successor at its top.

Start with [pairing.md](pairing.md), [fencing.md](fencing.md), [core-redesign.md](core-redesign.md) and [three-voters.md](three-voters.md). The *first core* is the node of commit 4db5984, which the redesign replaced. The *starting design* is the plan that preceded the code. It is not in the repository, so each entry states the part from which it departs.

## Replication and repair

- [Three voters](three-voters.md)
- [320,000 unused seeds](unused-seeds.md)
- [The size of the code after three voters](code-size.md)
- [The restore limit](restore-limit.md)
- [Windows and recurrent state in the node](cache-snapshots.md)
- [What three voters cost on one machine](cost-of-three-voters.md)
- [A drain secures the logs first](log-first-drain.md)
- [What the fixes cost on Dense](cost-of-fixes.md)
- [Rebuilding the node around one review](core-redesign.md)
- [Splitting the node's state machine](session-split.md)
- [A voting standby](voting-standby.md) (replaced)
- [One queue for background work](background-queue.md)
- [The order and pace of repair](repair-order.md)
- [Copies that cause failovers](copy-congestion.md)
- [Keeping copies away from streams](copies-and-pauses.md) (partly replaced)
- [What was left of a crash's pause](failover-cpu.md) (partly replaced)
- [Pairing: one owner, one buddy, etcd as the arbiter](pairing.md) (partly replaced)
- [Protection after a failure: log first, two buddies, or hold](protection.md) (partly replaced)
- [Log-first repair, and who drives the block transfer](log-first-repair.md) (partly replaced)
- [The failover of 100,000 idle sessions](idle-failover.md) (partly replaced)
- [Standbys with blocks, with only the log, or a second buddy](standby-comparison.md)
- [Times of repairs and drains when the standbys have no blocks](repair-times.md)
- [Pauses of Dense and Large on one machine](dense-pauses.md)
- [Standbys for large logs](standby.md) (replaced)
- [Logs and the link budget](log-transfer.md) (replaced)
- [Live blocks and the link budget](block-budget.md) (replaced)
- [A proposer that loses the directory](delegated-swap.md) (replaced)
- [Failover time](failover-time.md) (replaced)
- [Design review](design-review.md) (replaced)

## Failure detection and fencing

- [Members that lack CPU](overload.md)
- [Fencing and failure detection](fencing.md)
- [Crash notification](crash-notification.md)
- [A second observer for silence](second-observer.md) (partly replaced)
- [One adaptive timeout](one-adaptive-timeout.md)
- [Silence is no reason for a final error](silence.md)
- [Contention, starvation and connections that trickle](cpu-contention.md) (partly replaced)
- [Slow and lossy nodes](slow-nodes.md) (partly replaced)
- [Pauses on lossy links and after cutoffs](lossy-links.md)
- [Splits with a bridge](relays.md)
- [Fencing a delayed create](create-guard.md)
- [False suspicions and stalls](false-suspicion.md) (partly replaced)

## Placement, admission and caching

- [Even followers on few racks](even-followers.md)
- [A queue instead of refusals](queue.md)
- [Pausing flex turns](pausing-flex.md)
- [A failover needs only the log's memory](log-memory.md)
- [Separating caches by a salt](cache-salt.md)
- [Finding the nodes that hold a prefix](prefix-lookup.md)
- [A disk for evicted blocks](disk-cache.md)
- [Placement and admission](placement.md) (partly replaced)
- [Refuse before working](refuse-before-working.md)
- [An owner's cost, and eviction between tenants](owner-cost-and-fair-eviction.md)
- [Choosing the scatter width](scatter-width.md)
- [Restoring the reserve, and evening out repair](rebalancing.md) (partly replaced)
- [No moves for balance](no-moves-for-balance.md)
- [Placement after racks and nodes return](placement-after-restarts.md)

## The store

- [The evidence for each final decision](store-final-decisions.md)
- [One expiry](one-expiry.md)
- [The store's code against the clouds' SDKs](store-drivers.md)
- [A node without the store](store-unavailable-node.md)
- [Power cuts of the store's directory](store-power-cut.md)
- [The gateway's heap under stored sessions](store-gateway-heap.md)
- [One chain of objects for each stored session](store-chain.md)
- [Serving stored sessions without a node](store-gateway.md)

## Engines

- [Images and evaluation options on real engines](real-engine-images.md)
- [A group of tokens is saved with one Append](token-groups.md)
- [An upstream server's cache: who may use it, and what is billed](upstream-cache.md)
- [Drivers for stock vLLM and SGLang](upstream-drivers.md)
- [An engine for servers that already run](upstream-engine.md)
- [vLLM as a stock engine with a plug-in](vllm-plugin.md)
- [Groups, snapshots and shared block memory in the engine protocol](engine-groups.md)
- [The token rate of a real engine](engine-token-rate.md)
- [Raw text completions](raw-text-completions.md)
- [The engine protocol](engine-protocol.md)
- [The vLLM adapter](vllm-adapter.md)
- [Reserving an engine's cache and restore time](engine-cache.md)
- [An exact engine on llama.cpp](llama-engine.md)
- [Templates, sampling and grammars that resume exactly](constrained-output.md)
- [Replacing weights node by node](engine-rollout.md)
- [The fake engine on the self-scheduling interface](fake-engine.md)

## APIs and tenants

- [Deferring the bill of a request that can still fail](deferred-bills.md)
- [Images](images.md)
- [Options for evaluation and RL jobs](evaluation-options.md)
- [The bill of a keyed turn whose client got nothing](withheld-turns.md)
- [Billing the committed log](billing-the-log.md)
- [The gateway normalizes conversations and validates requests once](normalized-conversations.md)
- [Resuming a stored response](resuming-responses.md)
- [APIs for agents: whole conversations, typed output and a lazy parser](agent-apis.md)
- [Applying, announcing or refusing each part of an agent's request](agent-inputs.md)
- [The OpenAI-compatible API](openai-api.md) (partly replaced)
- [A gateway's crash behind a proxy](truncated-streams.md)
- [Refusing guessable API keys](api-keys.md)
- [Cluster-wide quotas](quotas.md)
- [One tenant must not stop a gateway's other tenants](tenant-isolation.md)
- [Who writes a turn's usage record](usage-records.md) (replaced)
- [One turn and one bill for each request](billing-once.md) (partly replaced)

## Cells and etcd

- [Fan-in that does not grow](fan-in.md)
- [Swaps wait after a restart of etcd's quorum](hold-swaps-after-restart.md)
- [Cells](cells.md)
- [The etcd client](etcd-client.md)
- [A rack's swaps, and overload](etcd-rack-burst.md)
- [Failovers ahead of other writes](etcd-priorities.md) (partly replaced)
- [A rack's burst on coordinators that are short of CPU](etcd-burst.md) (partly replaced)
- [A leader that resumes](etcd-lease-expiry.md)
- [A coordinator that has lost data](etcd-lost-disk.md)
- [Swaps when etcd is over its quota](etcd-quota.md) (partly replaced)
- [etcd at fleet load](etcd-at-fleet-load.md) (partly replaced)

## CPU, memory and network cost

- [The cost of a step](cost-of-a-step.md)
- [One frame a step](one-frame-a-step.md)
- [The cost of exporting and copying large blocks](block-copies.md)
- [Work in the state machines that grows with a log or a table](bounded-state-machines.md)
- [CPU per token](cpu-per-token.md) (partly replaced)
- [Cost of the new core](cost.md) (partly replaced)
- [Frames and wake-ups](wake-ups.md)
- [Five changes to the token and block paths](token-and-block-paths.md)
- [The gateway's cost](gateway-cost.md)
- [The cost figures with their rooflines](cost-summary.md)
- [The cost of a request](request-cost.md)
- [Client writes](client-writes.md) (partly replaced)
- [Connections and writers](connections.md)
- [Block memory](block-memory.md) (partly replaced)
- [Framing of tokens](framing.md) (partly replaced)
- [Baselines](baselines.md)
- [The baseline commit](baseline.md)

## Operations

- [Dropping protocol 4](drop-protocol-4.md)
- [One Helm chart for Kubernetes](helm-chart.md)
- [Restarting a gateway](gateway-restart.md)
- [Deployment files under real systemd, and with cells](deployment.md)
- [Members with another protocol](protocol-versions.md)
- [A status that is true after the fault](truthful-status.md)
- [A dashboard that is green only when the cluster is healthy](dashboard-verdict.md) (partly replaced)
- [Viewing 2,000 nodes](dashboard.md) (partly replaced)
- [The local cluster launcher](launcher.md)
- [First use](first-use.md) (partly replaced)

## Tests

- [Testing the shipped binary](shipped-binary.md)
- [An independent check of images and evaluation options](check-images-and-options.md)
- [Package tests that depend on the host](flaky-tests.md)
- [Healthy nodes that waited for a CPU](run-queue-waits.md)
- [An independent check of the queue and the store](check-queue-and-store.md)
- [A clock without the hypervisor's steal](guest-clock.md)
- [The time of CI](ci-time.md)
- [The deterministic simulator](simulator.md)
- [One simulator for seeds and for the fleet](one-simulator.md)
- [Rare faults of billing and liveness](rare-seeds.md)
- [The fault suite](fault-suite.md)
- [Checks that had been loosened](loosened-checks.md)
- [Where Tandem does less than its requirements](exceptions-to-the-requirements.md)
- [Tests of the core's packages](package-tests.md)
- [Tests of the node's modules](module-tests.md)
- [Independent check](independent-check.md) (replaced)
- [Independent check of the new core](independent-check-of-new-core.md)
- [Repeat of the independent check, after the work on lossy links](repeat-after-lossy-links.md)
- [An outside check of voting standbys, cells and idempotency keys](outside-check-of-cells.md)
- [Regression tests against 6a90e0b](regression-tests-on-the-release.md)
- [Second review: compatibility, assumptions and structure](second-review.md)
- [Assumptions about etcd, server-sent events and the OpenAI SDK](assumptions.md)

## Benchmarks

- [Fast and Hybrid at full size](fast-and-hybrid.md)
- [The fleet at the full rate](fleet-at-full-rate.md)
- [Recovery on one machine, a cell, a zone and the fleet](recovery-on-separate-machines.md)
- [Measuring a whole recovery](measuring-recovery.md)
- [Benchmarks at production density](benchmark-workloads.md) (partly replaced)
- [The load generator](load-generator.md)
- [Before the run on 2,000 nodes](fleet-preparation.md)
- [The fleet with 100,000-token contexts](fleet-with-real-logs.md)
- [Flat memory over 90 minutes](flat-memory.md)
- [Separate machines: what broke at each size](fleet.md) (replaced)
- [Simulating the fleet](fleet-simulation.md) (replaced)
- [Measurements of the first release](release-measurements.md) (replaced)

## Bugs

- [A request with a key was billed for a final error after its gateway froze](bug-abandoned-keyed-turn-billed.md)
- [An active conversation's chain never shrank](bug-active-chain-never-shrinks.md)
- [With vLLM, an answer that started like a call arrived empty](bug-answer-resembling-call-is-lost.md)
- [A turn waited behind repairs during an engine rollout](bug-awaited-move-keeps-low-priority.md)
- [All branches of a response got the same sample](bug-branches-repeat-one-sample.md)
- [A buddy that could not run the session counted as full protection](bug-buddy-cannot-run-session.md)
- [A server's 429 or 503 ended turns and evacuated nodes](bug-busy-server-fails-turns.md)
- [Background responses and branches missed the cache](bug-cache-misses.md)
- [A JSON answer was cut at `<tool_call>` inside a string](bug-call-tag-in-document.md)
- [Cancelling one choice made the others free](bug-cancelled-choice-makes-others-free.md)
- [A retry that got only an error made its turn billed](bug-cancelled-keyed-turn-billed.md)
- [`cell remove --lost` ended streams as `done`, and billed them](bug-cell-removal-ends-stream-as-done.md)
- [`tandem cell add` accepted another cell's endpoint](bug-cell-with-foreign-endpoint.md)
- [A changed idle timeout was ignored](bug-changed-idle-timeout.md)
- [A character whose tokens span two turns was garbled](bug-character-spans-turns.md)
- [`check-engine` failed if an engine took over a minute to start](bug-check-engine-start-timeout.md)
- [A choice dropped tokens before another's error](bug-choice-drops-tokens-before-error.md)
- [Streamed choices began out of order](bug-choices-begin-out-of-order.md)
- [Two unrelated engine faults gave a valid input a 400](bug-coincident-tokenizer-failures.md)
- [A compaction was refused by a template whose roles must alternate](bug-compaction-breaks-alternation.md)
- [An automatic compaction removed the tool that the request needs](bug-compaction-drops-needed-tool.md)
- [After a compaction, `allowed_tools` with a loaded namespace got 400](bug-compaction-refuses-allowed-namespace.md)
- [A compaction_trigger did not shrink a conversation](bug-compaction-trigger-keeps-conversation.md)
- [Compaction lost history](bug-compaction.md)
- [`complete_copies` counted a standby without blocks](bug-complete-copies.md)
- [`tandem usage` ignored logs that were not compressed with gzip](bug-compressed-logs-ignored.md)
- [A context that ended inside a character gave 400](bug-context-ends-inside-character.md)
- [A tenant took many times its `context-bytes`](bug-context-quota-undercounts.md)
- [A lost reply of the store applied a conversation's change twice](bug-conversation-change-applies-twice.md)
- [Conversations changed, duplicated and dropped what clients sent](bug-conversation-changes-items.md)
- [A conversation dropped a response that was unreadable once](bug-conversation-drops-unreadable-response.md)
- [A conversation expired while its response ran](bug-conversation-expires-during-response.md)
- [Reads of a conversation took memory without a charge](bug-conversation-reads-are-not-charged.md)
- [A coordinator that is restored alone can vote without its log](bug-coordinator-restored-alone.md)
- [The data directory's stamp is wrong across releases](bug-coordinator-stamp-across-releases.md)
- [A copy passed as the store](bug-copy-passes-as-store.md)
- [A crash deleted sessions that were in use](bug-crash-expires-used-session.md)
- [A create got a final 404 after its gateway was frozen](bug-create-deleted-after-freeze.md)
- [A create just after a restore got session_lost](bug-create-during-restore.md)
- [Creates timed out on a busy link](bug-create-times-out-on-busy-link.md)
- [A damaged response or conversation could not be deleted](bug-damaged-conversation-cannot-be-deleted.md)
- [One damaged coordinator ended every session](bug-damaged-coordinator.md)
- [An idle session waits for etcd if its standby has failed (open)](bug-dead-standby-without-quorum.md)
- [Deleting an ended completion's session ended another request](bug-delete-ends-unrelated-request.md)
- [A deleted running response left its input in its conversation's object](bug-deleted-running-response-stays.md)
- [After a rollback, a deleted session returned as failed](bug-deleted-session-returns-after-rollback.md)
- [A developer message still breaks a compaction's alternating roles](bug-developer-message-breaks-alternation.md)
- [A directory that went backwards forked streams](bug-directory-rollback.md)
- [Freeing memory for a failover puts other turns on one rack](bug-displacement-shares-rack.md)
- [A diverged coordinator that returned late ended sessions repeatedly](bug-diverged-coordinator.md)
- [A rolling restart paused streams for minutes](bug-drain-timeout-in-rollouts.md)
- [The status stayed healthy after a gateway's drain had cut streams](bug-drain-timeout-leaves-status-healthy.md)
- [A drain timed out beside free memory](bug-drain-waits-for-backoff.md)
- [A duplicate ID aborted every repair of a cell](bug-duplicate-id-aborts-cell-repair.md)
- [A duplicate could cancel the bill of an accepted background response](bug-duplicate-retracts-background-response.md)
- [Each move restarted the wait for a crashed gateway](bug-each-move-restarts-fence.md)
- [A turn that was cancelled early had no usage record](bug-early-cancel-unbilled.md)
- [A response without input stored its conversation again](bug-empty-input-duplicates-conversation.md)
- [A text completion drops the tags of an empty reasoning](bug-empty-reasoning-skips-stop.md)
- [Three killed engines ended a valid session, or blocked its prompt](bug-engine-crashes-end-session.md)
- [An expired turn was reported as deleted](bug-expired-turn-reported-as-deleted.md)
- [A change of etcd's leader restarts a failed session's timeout](bug-failed-record-outlives-timeout.md)
- [A stream that had failed ran to its end, and was billed](bug-failed-stream-ends-and-is-billed.md)
- [A failed turn destroyed earlier stored responses](bug-failed-turn-ends-session.md)
- [A turn was cancelled because its failover had to wait](bug-failover-counted-as-abandonment.md)
- [Members ended healthy sessions because of their own view](bug-final-error-without-proof.md)
- [A finished background response still held the streams quota](bug-finished-turn-holds-quota.md)
- [A `tool_choice` that named one function returned several calls](bug-forced-function-repeats.md)
- [Calls in a model's own format, and unannounced reasoning, arrived as text](bug-foreign-calls-arrive-as-text.md)
- [One coordinator of another cluster ended sessions](bug-foreign-coordinator.md)
- [`tandem forget` let a later gateway end the sessions of silent nodes](bug-forget-ends-silent-sessions.md)
- [After etcd's restore, former owners answered for deleted or continued sessions](bug-former-owner-after-restore.md)
- [A cache hit cut an answer short](bug-full-log.md)
- [Three effects of full memory](bug-full-memory.md)
- [A full volume could never be freed](bug-full-volume.md)
- [A gateway kept the former coordinators of its first cell](bug-gateway-keeps-former-coordinators.md)
- [A gateway took an emptied cell-0 for the whole cluster](bug-gateway-starts-before-seeds.md)
- [A gateway's queue of usage records had no bound](bug-gateway-usage-queue.md)
- [The Go client retried in vain](bug-go-client-retries.md)
- [The JSON grammar changed valid values](bug-grammar-changes-values.md)
- [The JSON grammar dropped valid properties](bug-grammar-drops-properties.md)
- [With llama-server, token IDs and log probabilities were those of other tokens](bug-guessed-token-ids.md)
- [An input that hung tokenizers got no header for 90 s](bug-hanging-input-outlasts-proxy.md)
- [A gateway refused sessions indefinitely after its path became longer](bug-held-baseline-refuses-sessions.md)
- [A cache hint expired while its session was in use](bug-hint-expires-in-use.md)
- [An image in an agent's history got all later requests refused](bug-history-image-refuses-later-requests.md)
- [`idle-timeout=6M` meant six minutes](bug-idle-timeout-months.md)
- [Confirmed turns were not in the store after its change or restore](bug-incomplete-chain.md)
- [One input crashed many engines and ended other sessions](bug-input-crashes-engines.md)
- [One invalid key line kept every tenant's removed options](bug-invalid-line-keeps-other-options.md)
- [Two requests with one key were billed for errors](bug-joined-requests-billed.md)
- [The retry of a response got a final error for a lost session](bug-joined-retry-gets-final-error.md)
- [journald dropped usage records](bug-journald-drops-usage-records.md)
- [A keyed retry was billed twice](bug-key-billed-twice.md)
- [A typing error in a quota revoked a key](bug-key-file-typo.md)
- [The key of an abandoned turn got a final error until it expired](bug-key-keeps-abandoned-turn.md)
- [An unstored request took the key of an evicted response](bug-key-of-evicted-response.md)
- [A background response with a key was billed for an error](bug-keyed-background-error-billed.md)
- [A request with an idempotency key was billed for an error](bug-keyed-error-billed.md)
- [Retries with an idempotency key](bug-keyed-retries.md)
- [A keyed retry got other tool-call IDs once an image's URL had expired](bug-keyed-retry-changes-call-ids.md)
- [A keyed retry got 404 once its conversation was deleted](bug-keyed-retry-needs-conversation.md)
- [A keyed retry reused a summary that lacked newer items](bug-keyed-retry-reuses-old-summary.md)
- [The summary of a request with a key was billed for an error](bug-keyed-summary-billed.md)
- [A watch stayed on a lagging coordinator](bug-lagging-coordinator.md)
- [A large session could be written, and never read again](bug-large-session-cannot-be-restored.md)
- [Up to 55 s of a turn is not billed if all its members are lost](bug-last-minute-of-lost-turn.md)
- [The last reachable node ended all its idle sessions](bug-last-node-ends-idle-sessions.md)
- [A gateway buffered a whole stream for a client that read nothing](bug-late-resume-undoes-pause.md)
- [etcd's leader panicked on a diverged follower in a new cluster](bug-leader-panics-in-new-cluster.md)
- [The turns of a live gateway were cancelled](bug-live-gateway-lost-turns.md)
- [llama-server's flags changed the sampling, and its penalties counted the prompt](bug-llama-server-flags-override-sampling.md)
- [Requests aborted each other in llama-server's shared context](bug-llama-server-overflows.md)
- [64 status requests took a gateway over 2 GiB](bug-loads-exhaust-gateway.md)
- [One crash ended admitted streams with log protection](bug-log-protected-takeover-memory.md)
- [With vLLM, log probabilities omitted characters of several tokens](bug-logprobs-omit-split-characters.md)
- [The end of a response with log probabilities paused other streams](bug-logprobs-pause-other-streams.md)
- [Logs that displaced blocks added to a node's resident memory](bug-logs-displace-resident-blocks.md)
- [A long partition from etcd destroyed healthy sessions](bug-long-etcd-partition.md)
- [A long request that got only an error was billed](bug-long-undelivered-turn-billed.md)
- [A longer path counted as an overload](bug-longer-path-refuses-sessions.md)
- [Two crashes just after a turn lost the session](bug-loss-after-done.md)
- [A lossy rack can keep a session](bug-lossy-rack-keeps-session.md)
- [A cell that was lost while it joined could not be removed](bug-lost-cell-cannot-be-removed.md)
- [A lost cell's turns had no usage record](bug-lost-cell-is-not-billed.md)
- [The status was healthy after a lost cell's streams had failed](bug-lost-cell-reports-healthy.md)
- [Lowering the context limit ended running turns](bug-lowered-context-limit.md)
- [Misplaced fields of tools and formats were dropped without a report](bug-misplaced-fields-are-not-reported.md)
- [Two failures lose a session while its third voter is missing](bug-missing-third-voter.md)
- [A model got a final error while its nodes had no registration](bug-model-of-unregistered-nodes.md)
- [A move asked the same node forever](bug-move-repeats-refusing-node.md)
- [Moved data of a restored cluster of 6a90e0b is refused once](bug-moved-data-without-token.md)
- [An interrupted multipart upload kept deleted text](bug-multipart-upload-keeps-text.md)
- [A narrow scatter width admitted too many turns after drains](bug-narrow-scatter-width-overadmits.md)
- [New endpoints ended a cell's drain](bug-new-endpoints-end-drain.md)
- [A next response waited for the queue's timeout twice](bug-next-response-waits-twice.md)
- [In a rollout of weights, a next turn kept a draining node running](bug-next-turn-holds-draining-buddy.md)
- [A node used up to 1.5 times `--memory`](bug-node-exceeds-memory.md)
- [A number rounded to the bound that its schema excludes](bug-number-rounds-to-exclusive-bound.md)
- [Upgraded nodes refused an old gateway's creates after a cell's removal](bug-old-gateway-after-cells.md)
- [An older gateway changed the types of stored items](bug-old-gateway-item-types.md)
- [A new gateway could not report the loss of old nodes](bug-old-nodes-have-no-address.md)
- [A cluster without cell-0 could not start from empty disks](bug-only-cell-starts-empty.md)
- [Operator commands hung, or reported a false success](bug-operator-commands-hang.md)
- [Outages refused requests that did not depend on them](bug-outage-hides-more-than-it-must.md)
- [A next turn waited for etcd after a rolling restart](bug-outdated-route-needs-etcd.md)
- [An outdated table of idle timeouts deleted sessions](bug-outdated-timeout-table.md)
- [Faults and overloads that caused other failovers](bug-overload-causes-failovers.md)
- [Very long input got the wrong error code](bug-oversized-input-code.md)
- [A copy of `member/` or a truncated log still voted](bug-partial-copy-votes.md)
- [An escaped backslash before `u` changed a strict pattern](bug-pattern-escapes.md)
- [A member that was paused during a second restore ends later sessions](bug-pause-during-second-restore.md)
- [A paused node made a full cluster report `directory_unavailable`](bug-paused-node-blames-directory.md)
- [A paused member of 6a90e0b joined a cluster with several cells](bug-paused-old-member-joins-cells.md)
- [With a reasoning parser, the session API returned no text](bug-plain-prompt-becomes-reasoning.md)
- [Copies of a cached prefix ended early under CPU contention](bug-prefix-copy-under-contention.md)
- [Nodes never recovered in front of a model without a chat template](bug-probe-needs-chat-template.md)
- [A probe stopped the time slices](bug-probe-without-slot.md)
- [A turn's prompt differed with and without an idempotency key](bug-prompt-depends-on-key.md)
- [`prompt_token_ids` had the digests of images](bug-prompt-tokens-have-image-digests.md)
- [A gateway's crash behind proxies in series](bug-proxy-chain.md)
- [The Python example engine repeated text after a failover](bug-python-engine-repeats-text.md)
- [`--queue-timeout` did not end an attempt in progress](bug-queue-timeout-unbounded.md)
- [Short turns on several gateways exceeded a quota](bug-quota-on-several-gateways.md)
- [A read ended the healthy turn of a restored session](bug-read-ends-restored-turn.md)
- [Another client's read started a turn that was then billed twice](bug-read-starts-unanswered-turn.md)
- [A silent gateway's turns outlasted their timeout by 4 s](bug-reader-timeout-starts-late.md)
- [A second reader's tokens are not billed if its gateway leaves no line](bug-reader-without-delivery-line.md)
- [Without etcd, nodes were ready and no gateway was](bug-readiness-without-etcd.md)
- [A second crash during repair pauses streams for 10 s each](bug-rebuilds-after-second-crash.md)
- [A recursive `$ref` with sibling keywords got 400](bug-recursive-reference-with-siblings.md)
- [A reference to an input item got 404](bug-reference-to-input-item.md)
- [A firewall's REJECT rule lost the sessions of healthy nodes](bug-refusal-is-no-proof.md)
- [Next turns got 503 after a rolling restart, beside empty nodes](bug-refusals-after-rolling-restart.md)
- [Each refused turn of a full cluster wrote to etcd](bug-refusals-write-etcd.md)
- [A request that got only 503 was billed beside its retry](bug-refused-request-billed.md)
- [A refused request had billed turns](bug-refused-request-has-billed-turns.md)
- [A refused turn restarted a stored session's idle timeout](bug-refused-turn-renews.md)
- [A gateway that refused connections counted as fenced](bug-refusing-gateway-counted-as-fenced.md)
- [With llama-server, a large union of objects ended with 400](bug-rejected-token-is-repeated.md)
- [No alert saw the streams of a reloaded gateway](bug-reload-hides-metrics.md)
- [A gateway could not be reloaded after its first cell's removal](bug-reload-refused-after-cell-removal.md)
- [A removed cell's streams continued](bug-removed-cell-keeps-streaming.md)
- [Removing a tenant's key changed its retention](bug-removed-key-retention.md)
- [A registration could expire just after a slow write](bug-renewal-after-slow-write.md)
- [A new buddy fetched blocks from the unhealthy one](bug-repair-from-unhealthy-buddy.md)
- [The repair of an emptied cell 0 did nothing](bug-repair-ignores-other-cells.md)
- [One crash ended admitted sessions of a full cluster](bug-repair-reserve.md)
- [A repeated create with another cache_salt got the first one's turn](bug-repeated-create-ignores-salt.md)
- [A failover truncated tool calls with vLLM's DeepSeek parsers](bug-replay-truncates-tool-calls.md)
- [The logs of resigned standbys kept all others out](bug-resigned-logs-block-standbys.md)
- [A wrong namespace and a lost seed](bug-response-fields.md)
- [Responses grew a conversation beyond its limit](bug-responses-exceed-conversation-limit.md)
- [An engine that restarted with a slightly larger cache was refused forever](bug-restarted-engine-is-refused.md)
- [Moves restarted the idle and abandon timeouts](bug-restarted-timeouts.md)
- [A restore stopped nodes, and its losses were neither counted nor billed](bug-restore-side-effects.md)
- [A test asked for the status before its restored coordinator had started](bug-restore-test-precedes-coordinator.md)
- [A coordinator that is restored alone votes with a peer that missed its first start](bug-restored-alone-with-early-peer.md)
- [A restored record hid a live session of another cell](bug-restored-record-hides-live-session.md)
- [One cell's outage hid running turns of other cells](bug-restored-session-needs-old-cell.md)
- [One request exhausted a gateway's memory](bug-result-exhausts-gateway-memory.md)
- [Tokens that a resumed stream lost were billed](bug-resumed-stream-loses-billed-tokens.md)
- [A retry hid a session's loss from another gateway](bug-retry-hides-loss.md)
- [The retry of a response could get 503 for as long as its session lasted](bug-retry-of-removed-weights-never-ends.md)
- [Requests reached a later session with the same ID](bug-reused-ids.md)
- [A rollout of weights collected all turns on the last two old nodes](bug-rollout-ends-turns.md)
- [Tokens that ran ahead of a cancelled turn's claim were free](bug-run-ahead-tokens-unbilled.md)
- [S3's 409 kept members from starting](bug-s3-conflict.md)
- [A saturated gateway stopped all of its streams](bug-saturated-gateway.md)
- [A saturated link starved repair](bug-saturated-link-starves-repair.md)
- [One schema stalled an engine](bug-schema-stalls-engine.md)
- [A known issue's script starved its own scenario](bug-script-starves-itself.md)
- [Second buddies took the memory that sole survivors needed](bug-second-buddies-fill-memory.md)
- [JavaScript could not repeat a response with its seed](bug-seed-exceeds-double.md)
- [A gateway ignored its seeds if it spelled its endpoints differently](bug-seed-with-other-spelling.md)
- [Deleting a response's session dropped its turn from its conversation](bug-session-delete-drops-conversation-turn.md)
- [The expiry of one shared lease stalls etcd](bug-shared-lease-expiry-stalls-etcd.md)
- [Sessions with shared prompts did not survive a second rack's loss](bug-shared-prompts-outgrow-reserve.md)
- [One server's crash ended a turn whose three nodes used it](bug-shared-server-crash-ends-turn.md)
- [References to short input items were refused as too long](bug-short-references-refused.md)
- [A silent former standby delayed `session_lost`](bug-silent-former-standby.md)
- [Turns on silent nodes kept their tenant's quota](bug-silent-nodes-hold-quota.md)
- [Nodes with few slots moved a turn without end](bug-single-turn-moves-forever.md)
- [A slow link to the gateway stopped an owner's streams](bug-slow-gateway-link.md)
- [A slow reader lost saved tokens at one crash or drain](bug-slow-reader.md)
- [A small input that rendered slowly never succeeded](bug-slow-render.md)
- [A working engine counted as stuck during a slow step](bug-slow-step-fails-engine.md)
- [A rollout of weights stops all turns of a small cluster with two buddies](bug-small-rollout-stops-turns.md)
- [Text within a tool call's arguments split the call](bug-split-tool-call.md)
- [One refused connection counted as a crash](bug-stale-refusal.md)
- [Before a repair, a deleted session's UID got 503](bug-stale-uid-before-repair.md)
- [A stalled log blocked signals, and filled the memory](bug-stalled-log.md)
- [One request stopped the sweep, or made it read everything again](bug-stalled-sweep.md)
- [Two crashes in a full cluster ended idle sessions](bug-standby-drops-last-log.md)
- [Standbys' logs refused a large next turn at every retry](bug-standby-logs-refuse-turn.md)
- [A standby kept proposing a session that had ended](bug-standby-proposes-ended-session.md)
- [Sessions reported full protection while no standby had their log](bug-standby-without-log.md)
- [Failovers fill the only nodes that other sessions can use](bug-standbys-fill-survivors.md)
- [Idle sessions stayed without a standby on busy nodes](bug-standbys-starve-under-load.md)
- [A starting gateway answered `model_not_found`](bug-starting-gateway-denies-model.md)
- [Streams of a starved owner got no error](bug-starved-owner-hangs-streams.md)
- [A client that read steadily was disconnected](bug-steady-reader-dropped.md)
- [A stop string in withheld output delivered a later call, and billed one token](bug-stop-string-in-withheld-output.md)
- [Wrong answers while only some gateways had the store](bug-store-rollout.md)
- [Three valid requests that depend on a stored response were refused](bug-stored-history-refusals.md)
- [A referenced item did not load its tools](bug-stored-item-loads-no-tools.md)
- [Wrong reports about stored sessions](bug-stored-session-misreported.md)
- [A stored turn was never billed](bug-stored-turn-never-billed.md)
- [A stuck sequence was not noticed while others prefilled](bug-stuck-sequence-behind-prefills.md)
- [A single sequence stopped without an error](bug-stuck-sequence.md)
- [A successor dialed much of the fleet at once](bug-successor-dials-index-nodes.md)
- [Summarized tools returned in a request without tools](bug-summarized-tools-return.md)
- [An abandoned summary could cancel its request's answer](bug-summary-and-answer-share-trace.md)
- [A summary hid items that were added while it was made](bug-summary-hides-concurrent-item.md)
- [A summary was billed although its request got only an error](bug-summary-of-refused-answer-billed.md)
- [A suspect input still reached the last engine](bug-suspect-input-bypasses-protection.md)
- [One input stopped all engines of three nodes](bug-suspect-input-stops-last-engine.md)
- [A retried input waited for another turn's token rate](bug-suspect-input-waits-for-paced-turn.md)
- [Templates told the model a wrong date](bug-template-date.md)
- [A recursive macro crashed every node in front of llama-server](bug-template-recursion-crashes-nodes.md)
- [With llama.cpp, templates lost text and whitespace](bug-templates-differ-from-jinja2.md)
- [Tenants shared vLLM's cache of images](bug-tenants-share-image-cache.md)
- [A few tenants took all of a gateway's file descriptors](bug-tenants-take-all-descriptors.md)
- [A text completion dropped a model's reasoning](bug-text-completion-drops-reasoning.md)
- [A text completion refused a token limit beyond the context](bug-text-completion-refuses-large-limit.md)
- [Untrusted text could spell a control token of tools or images](bug-text-spells-tool-control-token.md)
- [A throttled link to the buddy withheld the first token](bug-throttled-buddy.md)
- [A very long idle timeout deleted sessions at once](bug-timeout-overflows.md)
- [llama.cpp's engine dropped text at the token limit](bug-token-limit-drops-withheld-text.md)
- [Tokens that never reached the client were billed](bug-tokens-in-transit-billed.md)
- [Three ways to change the callable tools had no effect](bug-tool-changes-are-ignored.md)
- [Many custom tools exceeded the limit for metadata](bug-tools-count-as-metadata.md)
- [Turns beyond an engine's slots got no token and no error](bug-turns-beyond-engine-slots.md)
- [Turns that outgrew the memory stopped silently](bug-turns-outgrow-memory.md)
- [One of two simultaneous replacements exits](bug-two-replacements-at-once.md)
- [A drained node was logged as suspected](bug-unannounced-drain.md)
- [A turn whose reply was never sent ran and was billed](bug-unanswered-turn-billed.md)
- [Sessions admitted beside overfull nodes did not survive a crash](bug-uneven-memory.md)
- [A Unicode category in a pattern stalled llama-server](bug-unicode-class-stalls-server.md)
- [Requests believed a home whose restore the gateway had not noticed](bug-unnoticed-restore-of-home.md)
- [A response that no client could fetch was billed beside its retry](bug-unreceived-response-billed.md)
- [Fields and events that were dropped or changed](bug-unreported-fields.md)
- [An unresolved swap stopped a healthy pair](bug-unresolved-swap-stops-stream.md)
- [A schema that the vocabulary cannot spell fails its turn](bug-unspellable-schema-fails-engines.md)
- [An unstored request stayed in a stored session](bug-unstored-continuation.md)
- [A turn that was lost before the store had its end was billed](bug-unstored-turn-billed.md)
- [A damaged coordinator answered before its first comparison](bug-unverified-coordinator.md)
- [One object that could not be written made nodes refuse all stored turns](bug-unwritable-object.md)
- [A server's crash made each successor declare its own server stuck](bug-upstream-prefill-timeout.md)
- [Nodes claimed 192 slots on a llama-server with four](bug-upstream-slots-are-overstated.md)
- [A turn was billed in two periods](bug-usage-in-two-periods.md)
- [Regular exits lost usage records](bug-usage-lost-at-exit.md)
- [A user's text could imitate a later system message](bug-user-imitates-system-message.md)
- [A standby took over without the sampler's state](bug-vote-without-state.md)
- [A turn that waited for the last old node blocked its session's earlier responses](bug-waiting-turn-blocks-responses.md)
- [A session expired while its next turn waited](bug-waiting-turn-expires.md)
- [A gateway that woke from a freeze cancelled a stored response](bug-woken-gateway-cancels-response.md)
