# The fault suite

All figures are measured on a 32-core VM that was busy with other work: load average 30 to
190, and at times 20% of its CPU taken by the hypervisor.

## Problem

A client cannot see promises 1 and 4. A token that was released before its acknowledgement
looks like any other unless the owner dies in that millisecond. The suite needed a view of
the protocol and a way to hit exact moments, with no hook in the binary.

## Design

Hooks behind a build tag would test another binary than the one that ships, and packet
captures need root; neither was built. Instead each member advertises the address of a proxy
in the test process. The proxy decodes frames with `internal/protocol/wire` and records them before it
forwards them, and clients record events after they read them. One clock therefore orders
causes before effects. A trigger runs while its message is in the proxy, so "kill the
proposer once its swap is on the way" is exact.

A partition stalls bytes and keeps the connection. That is harsher than a real one, where TCP
gives up after 2.5 s, and it is how bug 2 appeared. The cost is CPU: the test process took
22% of the total in a profile of 43 scenarios, mostly in system calls.

## Bugs in the product

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | Idle sessions never expired with `--idle-timeout=2s` | The flag reached the directory client but not `session.Config` | One assignment; `TestVanishedClient` |
| 2 | A deleted session had a record again, in 3 of 273 scenarios | Its first create was stalled on the way to a cut-off node. The gateway placed it elsewhere, the client finished and deleted it, and the create then arrived, younger than the 2 s at which a node discards one. | The gateway answers a reply that no call awaits with `FlowDecline`, and the owner deletes a session that has served nothing else; `TestDelayedCreate` |
| 3 | The same, once in 200 random faults | The fix looked the session up by its reader, and a turn of one token has none by then. That run left no trace, so this cause was inferred and then reproduced. | `FlowDecline` names the session's UID |
| 4 | Streams hung when all block connections from the owner were dead | The owner replaced its complete buddy by nodes that it could not send blocks to either, and then had no candidate | Fixed independently at the same time: a candidate must confirm a block header before it is prepared; `TestPartition` |
| 5 | A node received 10.14% of the link in one second | Pacing at 91% plus bursts left 6%, but headers of 1,500-byte packets take 4.6% and TCP acknowledgements up to 2.3% (computed) | Pacing at 88%. The busiest second fell to 9.63%; repair takes 4% longer (computed). |

The first version of the fix for bug 2 was itself wrong. Seed 2213 of the simulator showed a
status request that succeeded between the decline and the deletion. Any request now ends
that deletion.

What remains of bug 2: a change of epoch between the late creation and the decline leaves
the session until its idle timeout.

## Mistakes in the tests

Each of these failed a scenario although the product behaved as specified.

- A delete that is repeated after its gateway died gets 404. The checker accepts that only
  after an earlier delete of the same session.
- A node that was suspected twice within 30 s is deliberately not taken back as buddy.
  `TestReturningNode` paused the same node in consecutive scenarios; each now has its own cluster.
- With two buddies and two living nodes, protection cannot become `full`.
- A reader stalled for 80 s, beyond the gateway's limit of one minute.
- The first token after a prompt of 6,400 tokens on a 0.1 Gbit/s link took 7.6 s against a
  guessed limit of 7 s. No promise bounds that copy; the limit now grows with the input.
- A session whose three replicas were all cut off paused for 5.7 s and then continued. That
  scenario had the limit of a single fault.

Two failures came from the operating system. A forked child holds a copy of a just-closed
listener until its exec, so a proxy could not bind its reserved port; it now retries. And
when the shell that started a run exits, its stopped children get SIGHUP.

## Results

### 200 consecutive random faults

`go test ./test -long -run RandomFaults -v`: 6 nodes, 3 coordinators, 48 clients, 256-byte
blocks, through the proxies. No session was lost. Pauses in ms, median / longest:

| Fault | One buddy | Two buddies |
|---|---|---|
| Node killed | 68 / 202 | 85 / 221 |
| Node paused | 269 / 855 | 301 / 840 |
| Node cut off | 307 / 882 | 304 / 659 |
| Node's inbound traffic cut | 405 / 876 | 495 / 795 |
| Node's outbound traffic cut | 250 / 858 | 308 / 683 |
| Engine stuck | 551 / 684 | 562 / 605 |
| Node drained | 54 / 84 | 61 / 153 |
| Coordinator killed | 44 / 775 | 45 / 251 |
| Coordinator paused | 55 / 537 | 112 / 1,172 |

Afterwards the node that was never restarted had 54 goroutines (48 before the load), 28 file
descriptors (26), 4.1 MB of heap (3.1) and no block, and etcd had no session record.

### Full sizes

`go test ./test -long -run 'PeakLoad|LongContexts' -v`, with `GOMAXPROCS=3`, before and after the
fix of bug 5: 8 nodes, 64 KiB blocks, 10 Gbit/s, the busiest node lost. No block was recomputed.

| Load | Fault | Longest gap of the whole run, ms | Full protection, s |
|---|---|---|---|
| 1,200 streams | SIGKILL | 245, 294 | not timed, 0.8 |
| | SIGSTOP | 294, 325 | not timed, 1.3 |
| 24 contexts of 100,000 tokens | SIGKILL | 69, 105 | 7.4, 7.8 |
| | SIGSTOP | 312, 269 | 8.0, 8.1 |

### Network namespaces

All 26 partitions passed with nftables drops; the longest gap was 650 ms. An earlier run at a
load average of 186 failed one, in which a node that had no injected fault was suspected by
all three others.

`TestInterfaceBudget` has 8 nodes with 150 streams each, TLS, and an eighth of the default
block size and link. Every run of the test in its present form that had scheduling priority:

| Paced at | Link | Busiest second, % of link | p99.9 gap in ms: steady | long prompts | repair |
|---|---|---|---|---|---|
| 91% | plain | 10.14 | | | |
| 91% | shaped | 9.99 | 43 | 47 | 47 |
| 88% | plain | 9.62 | 44 | 58 | 52 |
| 88% | shaped | 9.61 | 40 | **67** | 53 |
| 88% | plain | 9.63 | 43 | **63** | **108** |
| 88% | shaped | 9.47 | | | |

The first run ended at its violation and the last at the run's time limit. The goal of at most
15 ms above the steady load was met in two runs and missed in two. Without priority, the
steady figure alone was 71 to 81 ms and the others up to 216 ms. The steady figure should be
near 25 ms, so this machine cannot settle the question.

### Long and default suites

The 621 other scenarios of `-long` pass. The longest gap was 607 ms when etcd's leader was
lost with the owner, 565 ms around a 60 s pause, and 1.03 s during 60 s without a quorum.

On two cores that other work also used, 275 scenarios took 201 s with six clusters at a
time, which saturated both. With four at a time, and the second buddy left to `-long` where
it matters least, 226 scenarios took 186 s and 209 s in two runs, and 267 s and 342 s of CPU
instead of 384 s.

## One more corrected expectation

`TestLossDuringRepair` failed once with "4 blocks were rebuilt". It summed the rebuild metric over all sessions, and a background session had lost both of its complete copies to the same two faults, which needs a rebuild. Nodes now log `session rebuilding` with the session's ID, and the test requires that line for its own session exactly when the last complete copy was lost.

## Review of the changed expectations

A later review read each replacement against the six promises. None relaxes the 3 s between
two tokens after a single fault. Several are less strict than they could be.

| Change | Verdict |
|---|---|
| 404 for a repeated delete | As strict as the promises, but broader than its reason: any earlier delete counts, even one that was refused. A 404 for a first delete still fails. |
| One cluster for each case of `TestReturningNode` | As strict: no promise covers a node's return. The membership assertion applies only if the owner counted exactly one suspicion, so a busy machine can skip it. |
| No wait for `full` with two buddies and two nodes | As strict. Streams must still progress, every epoch needs a buddy, and the last node must report `protection_lost`. |
| A shorter stall of the reader | As strict: the one-minute limit is documented, and `TestStalledClientIsDropped` covers it. |
| A first-token limit that grows with the input | No promise is relaxed, but the limit is 19.8 s for 6,400 tokens (computed) against 7.6 s measured. In these scenarios it would not detect a failover of over 3 s before the first token. |
| 10 s when all replicas are cut off | Correct for such a session, which promise 3 does not cover. The limit also applies to the scenario's sessions that lost one replica or none, so only other scenarios hold those to 3 s. |
| `TestLossDuringRepair` reads the log | Stricter for its own session, in both directions. It no longer detects a needless rebuild of a background session. |
| `TestSessionAPI/largest` skips under `-short` | As strict. `go test ./...` and CI still run it; only CI's race run, which passes `-short`, omits it. |

## A refusal during an election

On 2 cores, `TestEtcdMemberLoss/pause_leader_with_owner` failed once: a delete got `directory_unavailable` after the directory's timeout of 1 s. A delete needs etcd, so that refusal is correct, and the two leader scenarios now permit it. Our first edit also permitted the code at the end of a started stream; an independent reading found that weaker than promise 3, so it applies only to refusals. It does not distinguish a delete from a new turn, which `TestEtcdQuorumLoss` asserts separately.

## The loose expectations, replaced

A reader who had written none of those changes replaced them. The suite passed unchanged
under the new ones, and each new rule has a violating history in `history/check_test.go`.

| Expectation | Now |
|---|---|
| First token on the slow link: 7 s plus 2 ms a token, and 15 s more in `TestLinkBudget` | The status within 3 s, and then never 3 s without a block of that prompt reaching a buddy. Later turns and the prefill scenario have the plain 3 s. |
| 10 s when all replicas are cut off | Only for sessions with an epoch in which every member failed. So are the errors and longer pauses of `TestReconfiguration` and `TestLossDuringRepair`. `session_lost` must come within 10 s of the fault, across the client's retries. |
| 404 after any earlier delete | Only after a 204, or after a delete without a definite answer that a proxy saw reach a node. The same rule replaced the delete scenario's blanket permission for `not_found` and `session_deleted`. |
| Rebuilds of background sessions | Checked in every scenario: all members of an epoch had failed, and the node had not acknowledged a complete copy. In `TestRandomFaults` most nodes have had a fault, so mainly the second condition applies there. |
| `TestReturningNode` | Only a second suspicion of that very node excuses it, and then the test reports a skip. It also covers an output block, and kills the owner so that the node generates from the blocks that it kept. |
| Any refusal with `directory_unavailable` in the leader scenarios | Only of a delete, and within 3 s of the leader's fault. |

`TestRandomFaults` and the disk scenarios can also hit etcd's leader and permit no such
refusal. They have not failed that way, so they were left alone.

### Late creates

`TestDelayedCreate` delays a create at four points for 0.2 to 5 s, with one create or two
identical ones, and polls the status after the delete. The checker reads etcd's watch, so it
also sees a session that exists for a moment. With the permit's condition removed from the
transaction, 6 of 12 scenarios failed; polling alone noticed 3. A create that is still
unanswered when the delete is sent may create the session again: the two requests overlap, so
that order is valid.

### What had no test

Clock jumps were only simulated. Time namespaces do not cover the wall clock and Go does not
call libc, so `TestClockJumps` builds the binary with an overlay of package `time`. That
compiles everything again, so it needs `-long`. With jumps of 48 and 96 hours on all members,
the longest gap was 265 ms.

Eight fuzz tests were missing: the client's responses, the Responses API's retrieve options and
saved fields, the fake engine's state, size and endpoint flags, `--initial-cluster`, and the
load generator's events and reports.

### A frozen gateway blamed etcd

`TestTwoReaders/one_gateway_paused` failed once on 2 cores: a delete got
`directory_unavailable` from a healthy etcd. The gateway was frozen during its read, and the
1 s timeout fired when it woke. The router now repeats a request during which it was stalled
for more than 0.5 s. `TestGatewayLoss/paused_during_directory_read` fails without that.

### A swap that etcd never applied

`TestReconfiguration/kill/swap/proposer` failed once on 2 cores with `session_lost`. Its trace
has no record of the new epoch. The proxy had forwarded the swap and then at once the end of
the dead proposer's connection, on which etcd cancels what it has not proposed yet (inferred).
Both recorded members were dead, so the error was correct. The expectation is unchanged: the
proxy now delays the end of a connection to etcd until 0.5 s after its last bytes.

## CI on two cores

Measured with `taskset` on two cores of the shared VM, from empty Go and linter caches, one run
each. Before, `test` took 599 s and `race` 274 s, and the run was stopped there with six checks
to go. The work is bound by CPU, and about 45% of it is compilation and static analysis.

| Change | Effect |
|---|---|
| One set of build flags, no DWARF, no second vet, the Dockerfile's build without `-trimpath`, one version of `x/sys` | etcd and gRPC are compiled twice (once for the race detector) instead of five times (computed) |
| OpenAI's SDK without optimization | `build`: 358 to 312 s of CPU |
| A type check for macOS instead of a build | 129 to 8 s of CPU |
| The linter from conda-forge, whose newest version is 2.12.2 | It is not compiled |
| No simulator under the race detector; its state machines still run there in the node and gateway tests | 63 s of tests less |
| A mutant's control run uses only the seed that failed, which the 3,000 seeds did not always include | One run of 3,000 seeds less, about 125 s of CPU |
| The rarest mutant starts at a known seed | 4,541 seeds less |
| Checks without real-time limits run under `SCHED_IDLE` beside the tests | The cores are 100% busy during the tests instead of 26 to 99% |

All checks then passed in 954 s: build 184, test 372, dashboard 33, deploy 59, sdk 73, race 133,
and 95 more for the background checks. Chromium and nginx were already installed. The goal of
900 s from empty caches is missed. With the dependencies in the cache, most of `build` and of the
race detector's 197 s of compilation fall away, which leaves under 800 s (computed).

## A prompt behind other prompts

`TestLinkBudget` with two buddies failed once in three long runs: before any fault, one prompt got no block for 3.3 s, while its owner sent the same buddy 216 blocks of other sessions, presumably older and shorter prompts. That order is intended, and the guarantees let a first token wait for the budget. Sending each waiting prompt a block now and then would have satisfied the check without bringing any token sooner, so we changed the check instead: another *prompt* on the same link now counts as progress. A review found that this also hid a late prefill after a fault, so it counts only until the first fault.

## The suite on the core with standbys

The first run of the port passed all but one of about 245 scenarios, with the restored checks below. The one
failure expected `restore_failed` from a session that now survives.

### Checks that the design changed

| Before | Now | Why |
|---|---|---|
| A buddy had each block of the epoch before it acknowledged the next token | It has them when the token is released, except for the last 256 tokens. A block counts if it came for another session with the same prefix. If the buddy has reported absent blocks, those of earlier turns are left to repair. | Tokens commit on the log, and blocks are shared and evicted |
| A buddy's log was its Prepare plus its appends | Each node's log is rebuilt from prepares, appends and chunks. New: an acknowledgement of bytes that never arrived is a violation, and so is an earlier event that differs from the released one. | Logs are fetched, and outlast a role |
| An epoch's Prepare held all released events | The same for a failover. For a planned move, each new member acknowledged all that the old epoch ever released. The first append covers it too. | Joint commit |
| No rebuild without the loss of all copies | The same, except under `AllowEviction`, which only the three tests that overfill the memory set | Eviction |
| `rebuild_mismatch`: one inexact engine ends the session | `TestInexactRebuild`: with one, the stream continues elsewhere; with all, `restore_failed` | An engine failure hands over |
| `TestDrainTimeout`: exit code 0 | Exit code 1, and a message that names the forced moves | A forced drain says so |
| `TestCorruptedBlock` read the metric at once | It corrupts the buddy's copy, and waits for the metric | No token waits for that block |
| `TestReturningNode`: no block before a delivered token is sent again | None that is 256 tokens older | The lag |
| `context_bytes` of exactly 102,400 in the node's test | The blocks, the log and the overhead, within 128 bytes | Logs count, and an entry has fields of variable size |

Each scenario also ends with no standby left, and `TestRandomFaults` with no log memory.

### Checks that had been loosened

| Check | Now |
|---|---|
| `AllowFalseSuspicion` in every parallel suite | Deleted. A failover for silence is excused only within 1.5 s of a measured stall of the test process, of at least 60 ms. |
| 150% of the budget, in one test | 100%, in every history with proxies, with heartbeats and each hop of a relayed frame |
| `AllowPromptCopy` counted another session's blocks, in five tests | Only the session's own blocks to a buddy, and only in `TestLinkBudget`. `TestPromptStall` asserted the exception; two violating histories replace it. |
| 10 s for the Valkey baseline | 3 s |
| No namespace test in CI | `.ci/run namespaces` |

With no excuse at all, one of 283 scenarios failed on two cores, and 8 of 18 in another run, both
at a load average above 100. Separate clusters suspected nodes in the same 100 ms, and the
proxy forwarded seven steps' appends at once. Such a stall is a real fault of every link, so
the harness now measures it.

The 150% allowed for a proxy that forwards in bursts. The check now uses the senders' times. A
frame's header has one, and a block was sent between its request and its arrival, so it counts
in a second only if both are inside. That undercounts by the blocks in flight at the edges.
`TestLinkBudget` shows 89.6% of the budget this way, and the interfaces 93.5% with all headers.

### Real proportions

| Test | Before | Now |
|---|---|---|
| Repair, return and drain | 4 KiB blocks at 0.1 Gbit/s | 64 KiB at 10 Gbit/s. The proxy holds each block for 3 ms after the prompt, so a copy still takes 1.5 s. Standbys keep only the log, or there would be no copy. |
| `TestLinkBudget` | The same, with four prompts | Default sizes, and one prompt whose 164 MB exceed a second of budget |
| `TestInterfaceBudget` | An eighth of block and link | Default sizes. `-long` has the 8 nodes with 150 streams, the shaped links and the comparison of gaps. Without it there are 4 nodes with 8 streams, for two cores. |
| `TestOverload/link` | 16 KiB at 0.016 Gbit/s | 64 KiB at 0.064 Gbit/s. Its subject is a link that really is too small, and its prompts have one token. |

### Faults that the new tests found

| Symptom | Cause | Fix |
|---|---|---|
| `TestLogMemory`: a node of 192 MiB with 120 MiB of logs had 289 to 309 MiB resident | Logs are on the Go heap, which may grow to twice its live size | The node lowers `GOGC` so that garbage stays within an eighth of `--memory`: 204 MiB, of which 38 are the empty process. `GOMEMLIMIT` was not tried, because a live heap above a wrong estimate would make the collector run all the time. |
| `TestPacketDrops`: after a cut had healed, a node handed over all sessions and was unready for 20 s, and the next time for over 60 s | A cut connection retransmits. While a relay answered its pings, that counted as packet loss. | A connection that acknowledged nothing gives no sample |
| `TestReturningNode` with two buddies: the node did not become a buddy again | The owner cancelled the copy in progress for it, but the planner then avoided it as unreliable and started another copy | A complete standby on a rack of its own becomes the second buddy |

`TestTurnsOutgrowMemory` permits pauses of 33 s without a fault: a turn that has given up its
memory waits until another ends.

Two new tests were wrong at first. `TestSharedPrefix` repeated its prefix in every turn, which
the nodes rightly refused, and five turns of 24,576 tokens did not outgrow the memory.

The check for late creates had a false positive. When etcd stalled for a second, a node deleted
a session whose creation had timed out, and the gateway placed the same request again. The check
dated that second record by the client's delete, three minutes later. It now uses only a delete
that precedes the record.

### Time on two cores

The default suite took 298 s, and the namespace tests 410 s in all. Running `TestSlowNode` in a
second process beside the others would save 150 s, but three of its five scenarios then had waits
of 3 to 5 s. Alone on the same two cores, its longest gap is 236 ms, so they run in sequence.

## Flaky tests

One run of `.ci/run` failed because the dashboard never showed "0 repairing, 9 failed". Either
the product miscounted or the test expected the wrong number. A script repeated the scenario 48
times and compared four counts. In 14 runs, rebalancing had moved a session after the test sampled
its members. In one of them that changed the count: the test expected 12, while the members at
the kill, the statuses and the page all gave 13. The product was right in all 48.

Every suite was then repeated on 2 to 6 CPUs, usually beside another suite.

| Failure | Runs | Cause | Change, and how strict it is |
|---|---|---|---|
| The dashboard's count | 1 of 48 | Above | Live and failed sessions on the page must sum to 60 before any request, and the failed ones must equal the statuses. An idle session must fail exactly if both members died. Which running sessions may fail is left to `TestAllReplicasLost`. The two pages are polled until they agree. |
| `TestReconfiguration`: no swap was intercepted | 1 of 9 | A rebalancing move was prepared 3 ms before the cut, and replaced the buddy that the scenario had sampled | The harness samples members only while the proxies have seen no prepare of a move. No expectation changed. A flag that disables rebalancing would have removed it from every scenario. |
| `TestLossDuringRepair`: "acknowledged 2711 bytes but had received 2688" | 1 of 9 | The proxies recorded appends 50 and 51 before 49, and the checker discarded bytes after a gap | It keeps them until the gap is filled in the same epoch. Every acknowledged byte must still have arrived. |
| `TestTurnsOutgrowMemory`: 3,494 bytes above the limit | 1 of 9 | Metrics could be read between an input and the flush that evicts (inferred from the code) | A fix in the product: `Driver.View` first flushes a pending batch |
| The same message in `TestPartition` and `TestFastRestart` | 2 in 3 later runs | An acknowledgement was in transit while the next epoch truncated the log | It is compared with the longest log that the node had received in its own epoch |
| `TestRollForwardAndBack`: `no_capacity` | 1 of 14 | A restarted gateway that was registered but had no membership yet refused creates (inferred; a unit test shows it) | A fix in the product: the create waits |
| `TestIdleConnectionsYieldTheirDescriptors` | 1 of 2 | The listener's only error came before the connections counted as idle | The listener stays exhausted, as a real one does |
| `TestSessionAPI/slow_reader` | 2 of 20 | A pooled connection whose receive buffer had grown (inferred: 0 of 80 since) | A new connection, and the same limit |
| `TestSocketsCloseBeforeMemoryIsFreed` | 1 of 20 | SIGSTOP had not yet stopped all 32 threads | It waits for them |
| `TestSessionAPI/largest` with the race detector | 3 of 3 under load | Instrumented nodes in one process stall for 450 ms on a million tokens, and refuse the create | **Looser:** `-short` skips it again, so it runs only without the race detector |
| `TestUnreadValuesAreNotDecoded` with the race detector | 26 of 26 | 28 allocations in the instrumented build, against a limit of 20 | The same limit, only without the race detector |

### Stalls of single CPUs

In an earlier failed run, several clusters suspected nodes within the same 100 ms, and the stall
monitor excused none of them. It was one goroutine, which cannot see a stall of another CPU. Now
each CPU has a pinned probe. The 60 ms and 1.5 s are unchanged, but **more failovers are excused**,
because any CPU's stall counts.

One unexcused failover remained, on 6 CPUs that also compiled and ran the race tests: a node was
silent for 190 ms although no probe had just waited 60 ms. Reading each member's `schedstat` might explain it, at
about 20,000 reads a second (computed); that was not built.

An excused failover can still break a scenario's own expectation. Beside other suites, a stall of
188 ms used up the standby of `TestDrainWithCompleteStandby`, once in 20 runs. Only the schedule
guards against that.

### The schedule

The mutation check, the linters, the model checks and their installations ran beside the tests on
real time, and the simulator ran at normal priority beside the fault suite. Now all of the
CPU-bound checks end first, the others run one after another, and `go test` runs one package for
each six cores. Temporary files are in `/dev/shm`, as a precaution against slow fsyncs after an
installation. So CI no longer runs etcd or the disk cache on a real disk; `go test ./...` still does.

Two changes pay for that. The namespace tests run in up to three processes, 168 s instead of 350.
PyTorch gets one thread: 133 s of CPU instead of 1,044, and the same wall time.

With every check in sequence, the whole run took 24 minutes on 19 cores, too close to its limit of 30. The two checks with real models therefore run beside the four with other clients again. Each of them keeps about one core busy.

## Thirteen runs on two cores

`go test -count=1 ./...` ran in fresh clones of 13 commits from c50da92 to 303eedb, on two CPUs. Twelve passed, in 398 to 632 s, most of them beside other tests on the same CPUs. One failed while a second fault suite and the caching tests ran there too: copying a prompt's 25 MB through the proxies delayed two first tokens to 3.5 and 3.7 s, and the simulator exceeded Go's timeout of 10 minutes. We changed neither limit.

Repetitions of single tests found more. Some ran while a script stopped the test process and a quarter of the members for 200 ms every 1 to 4 s.

| Failure | Runs | Cause | Change |
|---|---|---|---|
| `TestSuccessorLoss`: the new buddy was an empty node | 2 of 80 cutoffs | The complete standby had been suspected seconds before, and a failover preferred any reliable node | A fix in the product: a past suspicion does not count against the standby. 0 of 160 since. |
| The same test, with the standby in repair; `TestDrainWithCompleteStandby`: another new buddy | Once; 1 of 150 | A standby counts as complete while it lacks up to 16 blocks, which these tests delay or withhold. It lacked 1 to 15 in 49 of 240 samples (inferred from that and the code). | Both wait until it has the whole prompt. No expectation changed. |
| `TestDrainWithCompleteStandby` with stalls | 2 of 50 | A suspected standby loses its role | `--suspect-timeout=2s` gave 0 of 250, but a review rejected that as a change of timing. Not fixed: such a drain makes a whole copy. |
| `TestTurnsOutgrowMemory`: no rebuild | Once | Handovers to complete copies replaced the rebuilds | It repeats its turns, at most four times, until one is rebuilt. Two nodes that both hold longer turns would force that, but admit none of them. |
| `TestInexactRebuild`: an idle session was lost | 1 of 7 | Two kills came 132 ms apart, and idle sessions react after 150 ms | The second fault waits until no record names the first node |

At 4d90048, both demos passed with binaries from `go install github.com/caldera-inference/tandem/cmd/...@main`, which git's `insteadOf` pointed at a local repository. The one with SmolLM2 then needs `--llama-library`, and its error says so.
