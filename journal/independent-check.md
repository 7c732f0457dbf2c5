# Independent check

> **Replaced** by [independent-check-of-new-core.md](independent-check-of-new-core.md). These records are of the first core.

The product's own tests share their authors' assumptions. This check was written from the specification and `docs/` alone, without reading the implementation or its tests. Its code is the nested module [test/acceptance](../test/acceptance), which uses only the standard library.

```sh
go test -C test/acceptance -count=1                                     # short run
go test -C test/acceptance -count=1 -v -timeout 30m -parallel 12 -long  # everything
```

## First record

Binary: commit 95dd0e8. All figures are measured on one shared 32-core machine over loopback, at load averages of 5 to 19, mostly from one or two runs.

### Method

- The client has its own SSE parser and its own implementation of the fake engine, checked against the engine vectors. For each event it computes the only bytes that may come next, and compares. For `fake-random` it takes the high 16 bits from the delivered token. Sessions alternate between the models.
- Every HTTP exchange is recorded below the retries, with every fault. Unless its own gateway had the fault, an exchange may not break, wait over 3 s for its status or between tokens, or have an unexpected error code. A failed test keeps `record.jsonl` and the members' logs.
- Single faults start at full protection: SIGKILL, SIGSTOP (0.23 to 7 s) and SIGTERM of a node, a rack and a gateway; SIGKILL and SIGSTOP of etcd's leader, alone and together with a rack. Members restart with the `command` in `cluster.json`. One test overlaps four faults, 30 times, and checks only the bytes and the cleanup.
- Workloads: long streams, up to 50 short turns, bursts, long and empty prompts, agent sessions, a dominant tenant, a slow and a fast reader, concurrent identical and conflicting requests, late cancels, deletes with reuse of the ID, chat completions, and response chains with replay.
- Each node's replication counters are sampled every 120 ms. After the load, sessions and bytes on all nodes must return to 0.

### Promises

| Promise | Test | Result |
|---|---|---|
| 1. No unsaved token is delivered; a successful POST or DELETE is saved | All fault tests, through `fake-random` | Held |
| 2. One stream, without gaps, duplicates or divergence; the same bytes for every reader, gateway and replay | All fault tests | Held |
| 3. A stream resumes on its connection within 3 s; exact resume after a gateway's loss | `SingleFaults`, `Configurations`, `PeakLoad` | **Findings 1 and 3** |
| 4. One owner; a woken or restarted node revives nothing | Freezes, `OverlappingFaults`, `AllReplicasLost` | Held, as far as clients can see |
| 5. `session_lost` within 10 s; `protection_lost` with no token before it; `no_capacity` | `AllReplicasLost`, `TwoNodes`, `NodesLostInSequence` | Held |
| 6. Replication stays under a tenth of the link and stalls no token | `Configurations`, `PeakLoad` | **Findings 1 and 2** |
| 6. No failover causes another | `PeakLoad` | Held at scale 16; at scale 64 finding 4 ended the run first |
| The default `--max-streams` admits 150 streams on each of 16 nodes on 8 racks | `PeakLoad` | Held |
| Sessions admitted up to the limit of slots, link or memory survive a rack's loss | `RackLossAtCapacity` | Held |
| An owner's loss during repair gives the same bytes | `LossDuringRepair` | Held |
| A failed prefill resumes from the saved blocks; keep-alive lines every 5 s, with no blank line | `FailureDuringPrefill` | Held |
| Without etcd, streams and turns continue, creates and deletes are refused, and no process exits | `EtcdOutage` | Held |
| Status codes, error bodies, `Retry-After`, `Tandem-Session-Id`, ID syntax, `Last-Event-ID` before `after` | `StatusCodes`, every exchange | Held |
| Identical requests replay; exactly one of several conflicting requests succeeds | Workloads, `ConflictingRequests` | Held |
| A late cancel spares the next turn; a delete frees the ID and every replica | Workloads | Held |
| A context holds 1,048,576 tokens, through a failover, and no more | `LargestContext` | Held, with 1 and 4 KiB blocks |
| A stalled reader delays nothing and loses nothing | `StalledReader` | Held |
| Abandon, idle, header and body timeouts; header and body limits | `SessionTimeouts`, `ConnectionTimeouts` | Held |
| Tenants are isolated; quotas are exact on one gateway; key files reload; no key or prompt in logs or etcd | `Tenants` | Held |
| OpenAI endpoints: template, chains, replay, errors | Workloads, `StatusCodes` | Held |
| Flag defaults, `cluster.json`, admin endpoints, `demo`, `drain`, gateway drain, signals to the cluster | `FlagDefaults`, `Commands`, `ClusterShutdown` | Held |

Not checked: network partitions (a freeze is the only silent fault here), bytes on a real interface, 100,000-token contexts at peak load, `restore_failed`, the priority of next turns over new sessions, HTTPS, certificate renewal, non-loopback addresses, the 60 s write and 120 s idle timeouts, `tandem bench`, snapshots, the dashboard, the deployment files, and OpenAI's `stop`, tools and `background`. Of `docs/`, the pages on architecture, benchmarking and the directory, and the runbook, were not used.

### Findings

No event had wrong bytes, among more than 30 million verified.

1. **A planned move can stall a protected stream for 3 to 6 s.** With block size and link both divided by 64, 13 of 2,400 streams had a gap above 3 s, the longest 5.97 s, up to 150 s after a 3.5 s freeze whose own failovers took at most 1.24 s in those sessions. All 22 gaps above 2.5 s ended within milliseconds of a reconfiguration with the cause `complete_copy` or `rebalance`. A plain drain at the default block size (`--link-gbps 0.6`, 80 streams on 4 nodes) gave 3.03 s. The nodes log about 3 ms for these moves, so only a client sees the pause. Tests: `PeakLoad/scaled_by_64`, `Configurations/drain_on_busy_link`.
2. **Received bytes exceed the budget just after a failure.** Two nodes reached 102% and 113% at scale 16, and two 105% and 125% at scale 64, by their own counters. They sent at most 28% in that second. Test: `PeakLoad`.
3. **Many unpaced streams with 1 MiB blocks step slowly.** At `--link-gbps 2`, 8 streams used 60% of the budget and 200 streams 1%, with about 1.5 s between tokens. With a kill and a freeze, 60 streams had gaps of 3 to 3.96 s. Test: `Configurations/unpaced_large_blocks`.
4. **A drain at scale 64 had not finished after 120 s**, against 17 s at scale 16. That is the test's timeout, not a promise: `--drain-timeout` is 5 minutes. Moves with the cause `complete_copy` were still running at the same time.
5. A nearly idle cluster refused 4 creates with `no_capacity` in the second in which a rack and etcd's former leader woke from a freeze. Promise 5 allows that.

A repetition of everything but `PeakLoad`, on the same product code, took 219 s and failed in only two scenarios: `unpaced_large_blocks` (114 gaps above 3 s, at most 3.70 s) and `drain_on_busy_link` (2 gaps, at most 3.91 s; its drain took over 120 s, against 70 s the first time). The load average had reached 79 by its end.

In the 8-node scenarios with every kind of fault, the longest gap was 0.84 s. At peak load and scale 16 it was 1.37 s.

### Mistakes of the check

- It first counted the wait between an OpenAI stream's opening event and its first token as a token gap. That wait is the prefill and copy of the input, which the session API's streams were never charged for either.
- It first rejected the 409 responses that `ConflictingRequests` provokes on purpose.
- In the first run, frozen nodes died of SIGHUP when the shell that had started the tests exited: the kernel signals an orphaned process group that has stopped members. Background runs need `setsid`.

## Second record

Binary: commit 45470ad; later commits are not covered. The unchanged suite ran once, to completion, in 610 s. No test was repeated, and the implementation was not read.

```sh
go test -C test/acceptance -count=1 -v -timeout 14m -parallel 12 -long
```

Figures are measured on the same shared machine unless marked as computed. The load average was 10 to 21 during `PeakLoad` and up to 68 afterwards.

**The run failed.** 20 of the 22 tests passed, as did 26 of the 28 scenarios of `Configurations`. Four scenarios failed: `PeakLoad/scaled_by_16`, `PeakLoad/scaled_by_64`, `Configurations/unpaced_large_blocks` and `Configurations/unpaced_smallest_blocks`.

No event had wrong bytes. In the records checked for timing, with 38 million events and 407,894 exchanges, no connection to a healthy gateway broke, the longest token gap was 1.28 s, and the longest wait for a status was 2.67 s.

### Findings of the first record

| Finding | State | First record | Second record |
|---|---|---|---|
| 1. A planned move stalls a stream | Fixed | Longest gap 5.97 s at scale 64, and 3.91 s in `drain_on_busy_link` | 1.28 s and 0.25 s |
| 2. Received bytes exceed the budget after a failure | **Not fixed** at scale 64; not seen at scale 16 | 113% at scale 16, 125% at scale 64 | At scale 64, 101% in the same faults, and 209% in a fault that the first run did not reach: violation C |
| 3. Unpaced streams with 1 MiB blocks step slowly | Gaps fixed; the rate is still low | 60 and 114 gaps above 3 s, at most 3.96 s | None above 1.06 s. 200 streams received 4,099 events in 19 s, about one a second each. The scenario now fails on violation D. |
| 4. A drain at scale 64 takes over 120 s | Fixed | Over 120 s; 17 s at scale 16 | 56 s; 14 s at scale 16. The drain of `drain_on_busy_link` also met the 120 s timeout, but that scenario took 141 s, so its margin is small. |
| 5. `no_capacity` on a nearly idle cluster | Not seen | 4 refusals | None in the three scenarios with that fault |

### Remaining violations

**A. A deleted session came back and stayed.** New; concerns the DELETE contract and promise 2's claim that a late request revives nothing. Test: `Configurations/unpaced_smallest_blocks`.

- While node-0 was frozen for 0.23 s, a client created a session with two concurrent identical requests and ran four turns. Its DELETE returned 204 at 7 ms after node-0 woke, and the next GET returned 200 instead of 404.
- node-0 still owned the session 1.65 s later, when the next fault killed it. The session failed over and was repaired, and `sessions_owned` had not returned to 0 after the 40 s timeout.
- **Only partly stated** in [guarantees.md](../docs/guarantees.md). It says that a delayed create makes the ID exist "for a moment", and that the session stays if a second fault falls into that moment. That covers the 200. It does not explain why the session survived 1.65 s in which no member had a fault.

**B. A rack's loss was followed by failovers between two healthy nodes.** New; promise 6. Test: `PeakLoad/scaled_by_16`.

- 260 ms after the SIGKILL of a rack, node-15 suspected node-6 after 218 ms of silence and replaced it in 29 sessions. node-6 suspected node-15 28 ms later. No further node was replaced, and no stream's longest gap above 1 s fell into that fault.
- **Not stated as a limit.** The page exempts a node that gets no CPU for `--suspect-timeout`, but node-6 logged reconfigurations during that silence, and no third node suspected either of them. The load average was 17. The cause is unknown.

**C. Replication reached twice the budget after one node's crash.** Promise 6. Test: `PeakLoad/scaled_by_64`, with a budget of 1,953,125 bytes a second.

- In the second that ended 1.1 s after the SIGKILL, 11 nodes sent 111% to 131% of the budget, and three received 101%, 178% and 209%. Earlier, one node received 101% about 2 s after another was frozen.
- The monitor stops at a node's first excess, so 14 of the 16 nodes were not monitored during the two rack faults that followed. The true maximum may be higher.
- **Stated as a limit**, without its size: the logs of paused streams wait at most 1 s for the budget. The timing matches. The promise as specified has no such exception.

**D. A node sent 105% of the budget with 1 MiB blocks.** New; promise 6. Test: `Configurations/unpaced_large_blocks`.

- node-0 sent 26,238,868 bytes against a budget of 25,000,000, in the second that ended 0.3 s after node-2 woke from a 3.5 s freeze.
- **Not stated as a limit**, as far as the logs show. The last failover had ended 3.6 s earlier, so the exception for paused streams does not fit. A later commit adds an exception for relayed frames; this check cannot tell whether any were sent.

At scale 64, 850 requests were refused with `no_capacity` during and just after a rack's 7 s freeze. Promise 5 allows that.

### Mistake of the check

The test undercounts failovers that replace healthy nodes. It subtracts sums of counters over all nodes, and a restarted node's counters return to 0. For violation B it reported 3 where the logs show 29, because a killed node had counted 26 earlier. It can therefore miss such failovers after any restart. The logs of scale 64 show none; those of passing scenarios are not kept. The test is unchanged.

## Third record

Binary: commit 2934f2a; later commits are not covered. The suite ran once, to completion, in 726 s on 22 of the machine's 32 cores. The implementation was not read.

```sh
taskset -c 0-19,26,27 go test -C test/acceptance -count=1 -v -timeout 16m -parallel 12 -long
```

Figures are measured unless marked as computed. The machine was shared: its load average was about 26 during `PeakLoad` and up to 73 afterwards, and it used at most 22 GiB.

**The run failed.** 32 of the 36 tests passed. Seven scenarios failed: five on the link budget, one of them also on a late status, one on a late status alone, and one on the test's drain timeout.

No event had wrong bytes. In the records checked for timing, with 41.9 million events and 501,297 exchanges, no connection to a healthy gateway broke, and the longest token gap was 2.58 s.

### Violations of the second record

| Violation | State | Evidence |
|---|---|---|
| A. A deleted session came back | Fixed | None in 63,253 exchanges of `LateRequests`, which reproduces it on the old commit, nor anywhere else |
| B. Failovers between healthy nodes | Not seen | None in the 43 scenarios that count them, with the corrected counter. The docs state that it can happen on a busy machine. |
| C. Logs exceed the budget after a failure | **Not fixed; now documented** | Up to 780% at scale 64. At scale 16 the highest share was 86%, and with full-size logs on a 10 Gbit/s link 61%. |
| D. 1 MiB blocks exceed the budget | **Not fixed; now documented** for `--token-rate 0` | One node of `unpaced_large_blocks` received 113%, about 2 s after another was frozen. No log was forced. No node sent more than the budget. |

Every excess of C coincided with forced logs. The log sizes are the check's estimate for the busiest survivor. They are also given as a multiple of the amount that that version's docs/capacity.md lets pass at once (computed).

| Scenario | Fault | Logs | Most sent | Most received |
|---|---|---|---|---|
| `PeakLoad/scaled_by_64` | A node's crash | 1.17 MB, 2.7x | 118% | 155% |
| | A rack's crash | 2.24 MB, 6x | 189% | 414% |
| | A rack's freeze | 6.38 MB, 23x | 397% | 780% |
| `PeakLoad/scaled_by_64_short_logs` | A rack's crash | 1.14 MB, 3.1x | 114% | 126% |
| `LargeLogs/busy_link` | A node's freeze | 0.24 MB, 2.1x | 102% | Within the budget |
| `LargeLogs/long_contexts` | Two faults | 1.56 and 1.86 MB, 3.1x and 3.7x | 160% and 310% | Up to 196% |
| `LogAboveBudget` (accepted) | A node's crash or freeze | 4.0 MB, 7x | 610% | 608% |

### New findings

**E. A small create waited 3.16 s for its status.** Its body had 8 KB, and it was sent 0.2 s after a rack's freeze in `PeakLoad/scaled_by_64_short_logs`. It was one of 20,097 exchanges. guarantees.md allows more than 3 s only from 64 KiB, so this is **not stated as a limit**.

Two failures break a limit of the check but no promise. Their tests are unchanged.

- `LargestContext/scaled_by_64`: a body of 25 MB waited 3.23 s for its status. The docs allow a minute.
- `Configurations/drain_on_busy_link`: the drain took 120.17 s against the test's 120 s. `--drain-timeout` is 5 minutes.

Small runs on two cores, while the new tests were written, found the following on earlier commits. The full run showed none of them, but the first and third depend on timing, so that does not prove a fix.

1. **A pause of 10 s after one freeze** (09d6c03, `LogAboveBudget/freeze`, three clusters on two cores). The survivor forced a 4 MB log, suspected its starved candidate, and then took 7.6 s more without forcing again. Without the starvation the gap was 0.32 s.
2. On a gateway cut off from etcd, a GET of a session that had been deleted elsewhere waited up to 6.5 s (09d6c03, `Partitions/partial`). It was gone at 48ed6a1.
3. A repeated create waited 5.4 s, until a node's cut from etcd ended (48ed6a1, `Partitions/partial`).
4. With three clusters on two cores, `LargeLogs/idle_sessions` had statuses of up to 5.5 s and `directory_unavailable` before any fault. Alone on those cores it had neither.

### Violation C: is the conflict unavoidable?

One view is that the logs of `PeakLoad/scaled_by_64` are too large for any implementation to keep both the 3 s and the budget. **This check does not agree.** All figures in this section are computed.

The budget *B* is 1,953,125 bytes a second. Prompts average 875 tokens, and a stream ends at 10,000. A rack's loss moves 600 logs over 14 survivors, which then run 171 streams each. A node's loss moves 300, with 161 streams each.

| Encoding | Steady traffic | Left in 3 s | A rack's loss fits up to | A node's loss fits up to |
|---|---|---|---|---|
| As documented: 110 bytes a token beside its 64 of block; logs of 5 and 12 bytes for an input and an output token; 0.91 *B* | 1.19 MB/s | 1.75 MB | 3,000 output tokens | 7,300 |
| 8 bytes of framing a token; logs of 4.5 and 9.5 bytes (token, text, checksum); 0.91 *B* | 0.56 MB/s | 3.66 MB | 8,600 | 18,000 |
| The same without framing, and all of *B* | 0.50 MB/s | 4.35 MB | 10,300 | 21,000 |

- Above some log size the two promises conflict in any encoding, unless admission refuses the session. `max_tokens` is known at admission, and promise 5 permits that refusal.
- With even placement this scenario stays below that size, though only just at its last tokens. It fails early because 110 bytes a token take 39% of the budget. The second record's 209% followed one node's crash, which a lean encoding fits at any point of the scenario.
- The run's last fault is the exception. Placement was uneven, and the busiest survivor's 6.38 MB would still be about 5 MB in the leanest encoding. The two earlier excesses would have fitted.
- Sending logs regardless of the budget **is a departure from promise 6 as specified**, which has no exception. It is a documented one, and it gives precedence to the promise that clients see.

So `scaled_by_64` keeps its strict budget check. Each excess is reported with the increase of `tandem_node_forced_log_bytes_total` and the check's own estimate of the logs, made from the nodes' session listings just before the fault. Only the new `LogAboveBudget` accepts an excess, and only if that counter rose in the same seconds and the estimate exceeds the documented size. Its one session has five seconds of budget in tokens alone.

### Changes to the check

- The monitor samples every node for the whole scenario and reports every excess. It counts failovers for each process, so a restart hides none, and at peak load it counts them from the first fault to the end instead of only during faults. It can still miss a process's last 120 ms.
- No limit of an existing scenario was relaxed. New scenarios with bodies of 64 KiB or more allow those the documented minute for their status.

| New test | Promise |
|---|---|
| `LateRequests` | No late create, turn, cancel or delete revives a session or affects the next one with its ID. Duplicates go to all gateways while nodes and racks freeze for 0.15 to 6 s. All three scenarios fail on 45470ad, the second record's commit. |
| `LargeLogs`, `LogAboveBudget` | 3 and 6, with logs and inputs of about a second's budget or more, idle sessions and a busy link |
| `PeakLoad/scaled_by_64_short_logs` | 3 and 6 at scale 64, with at most 3,000 output tokens a stream |
| `PeakLoad/long_contexts` | 3 and 6 with 2,400 contexts of 100,000 tokens. Logs and link have their full size; blocks have 16 bytes. |
| `Partitions` | 1 to 4 under complete, one-way and partial cuts among nodes, gateways and etcd. Proxies hold bytes back; no packet is dropped. |
| `SnapshotRestore`, `EmptyCoordinatorDisks` | A restore ends old sessions explicitly; a coordinator with an empty disk replaces itself |
| `NextTurnPriority`, `WriteTimeout`, `IdleConnection`, `HTTPSAndRenewal`, `Dashboard`, `Bench`, `OpenAIOptions` | The remaining items of the first record's list |

Still not checked: bytes on a real interface, full-size blocks at peak load, `restore_failed`, non-loopback addresses, replacing the CA, the dashboard in a browser, and the deployment files.

### Mistake of the check

Its "documented size" is the formula that capacity.md had when the tests were written: three times 0.91 *B* less the streams' traffic. After `busy_link` exceeded the budget below that size, the page was changed to say that logs may be forced from one such amount, less frame headers. The check noticed that only after the run.

So the output labels excesses as undocumented that the page at 2934f2a does cover, and `scaled_by_64_short_logs` and `busy_link` are no longer below the size that it states. No scenario at scale 64 stays below it throughout. The first fault of both `PeakLoad` scenarios at that scale did, and caused no excess. The workloads were not shrunk after they had failed.

## Fourth record

Binary: commit 92a4c49, and 5a3a4d6 in the [repeat](#repeat-after-the-last-fixes). The suite ran once, to completion, in 644 s on all 32 cores. The implementation was not read. Figures are measured unless marked as computed.

```sh
go test -C test/acceptance -count=1 -v -timeout 20m -parallel 12 -long
```

**The run passed, and found no violation.** All 40 tests passed, and no scenario accepts an excess of the budget any more.

| | |
|---|---|
| Records checked for timing | 47.8 million events and 596,497 exchanges on 108 clusters |
| Wrong bytes, broken connections to healthy gateways, failovers between healthy nodes | None |
| Longest token gap | 1.55 s, at 2 tokens a second; 1.12 s at peak load; 0.96 s in `scaled_by_64` |
| Highest share of the budget, on 80 clusters | 92.5%; 83.3% in `scaled_by_64`, which had 780% |
| Longest repair and drain | 87 s and 72 s, both in `PeakLoad/eight_nodes` |

Violations C and D and finding E of the earlier records did not occur.

`eight_nodes` had failed in all three of its runs on earlier commits, so it ran three more times on 92a4c49, with `-run TestPeakLoad/eight_nodes -seed N` on six cores each. No promise was violated in their 39 million events, but **one run failed on the check's own limit** of 120 s for full protection. The scenario has no margin there and can fail again.

| Seed | Longest gap | Share of the budget | Longest repair |
|---|---|---|---|
| 1 | 0.91 s | 85.1% | **122 s** |
| 2 | 1.27 s | 85.8% | 120 s, just within the limit |
| 3 | 1.48 s | 85.0% | 110 s |

### Repeat after the last fixes

Three fixes followed, so the unchanged suite ran once more, on commit 5a3a4d6, with `-timeout 16m`. Later commits are not covered. **All 40 tests passed in 643 s, and the run found no violation** in 47.9 million events and 630,221 exchanges on 108 clusters. No healthy node was replaced. The highest share of the budget was 92.5%; the longest repair and drain took 75 s and 67 s, both in `PeakLoad/eight_nodes`.

The longest gap was 1.08 s at peak load, and **2.58 s** in `SimultaneousBlocks/largest_block` (1 MiB blocks, 2 tokens a second, one crash). That is within the 3 s and the documented 2.7 s, but the scenario had 1.54 s on 92a4c49. It admitted 12 sessions this time and 10 then, and an earlier run with 12 had 2.01 s, so these runs do not show whether the fixes contributed.

### Findings before that run

These come from single scenarios on six cores of a busy machine.

| Commit | Finding | State |
|---|---|---|
| 42bb4f1 | **A session hung without a fault** if one block took 93% or more of a second's budget; 70% worked. It delivered 15 tokens, and then even its status and cancel were `session_unavailable`. | Fixed: admission refuses blocks above a third of the budget |
| 42bb4f1, 36585a4, 7bd1656 | **Gaps above 3 s after one node's crash or freeze** in `eight_nodes`: 30, 31 and 4 streams, at most 3.73, 3.70 and 3.15 s. Each time one survivor waited in `prepare`, while the cluster was rebalancing and reported full protection. | Not seen in four runs after 78529c7 and 77fb1b1 together |
| 36585a4 | **A planned move stalled two healthy streams for 10.7 s**, during the repair of other sessions. Both ended with `session_unavailable`. | Not seen in five runs since 78529c7 |
| 42bb4f1 | 24 simultaneous creates of 50 KB waited up to 5.6 s for their status on a saturated link. The docs allowed that only from 64 KiB. | Documented. That test's setup now sends smaller batches. |
| 42bb4f1 | At 2 tokens a second, 19 streams were admitted where the formula in capacity.md gave about 84. | The further limit is documented |
| 42bb4f1 | The docs still said that live blocks may exceed the budget, and that a full etcd quota pauses healthy pairs. | Corrected |

### Limits of the check

All bounds are computed.

- **`LargestContext/scaled_by_64` was wrong.** It applied the 3 s to the status of a create before any fault, which no promise does. At the documented 5 bytes a token the log has 5.24 MB, or about 3.05 s at 0.88 *B*; even its bare tokens take 2.15 s of the whole budget. The status was measured at 2.97 to 3.33 s. The limit is now 1.5 times that transfer and at least 3 s: 4.6 s there, where the docs allow a minute, and unchanged on the two faster links. The test now checks the budget too.
- **`drain_on_busy_link` was right, and is unchanged.** Its 40 copies start at 2.9 MB, grow by 164 KB/s each, and share the 6.4 MB/s that the streams leave on three nodes. That takes about 30 s, a quarter of the limit. The product was slow; it now took 39 to 51 s.
- **The 120 s for full protection stays.** At scale 64 the worst case is 38 MB for each survivor through 0.58 MB/s, or 66 s with even placement. A scenario now continues with its remaining faults after it has failed on that limit.

### Changes to the check

| New test | Promise |
|---|---|
| `Standbys` | 3 and 6 with a log of 4 s of budget: one to six racks, one or two buddies, the loss or drain of the standby, and a crash right after a drain. Each fault follows the session's first report of full protection. |
| `StandbyLifecycle` | A turn 50 ms after a fault, among 1 to 2,400 idle sessions; logs that grow by turns; a crash after a rolling restart; a delete while the standby is frozen, and reuse of the ID |
| `SimultaneousBlocks` | 3, 5 and 6 at 2 to 16 tokens a second with large blocks, on a cluster filled until it refuses |
| `EtcdQuota` | Under etcd's `NOSPACE` alarm, healthy pairs continue through freezes and a drain, and a failover follows within 3 s of its end |
| `PeakLoad/eight_nodes` | `scaled_by_64` on half the nodes |

Every check for empty nodes now includes `standby_log_bytes`. To keep the suite under 13 minutes, up to three clusters of `PeakLoad` run at once; the load average reached 40 during them and 63 afterwards.

Still not checked: bytes on a real interface (the budget is read from the nodes' own counters), full-size blocks at peak load, more than 16 nodes, a database that really fills its quota (the test sets the alarm), a standby without memory for the blocks, partitions with large logs, `restore_failed`, non-loopback addresses, replacing the CA, the dashboard in a browser, and the deployment files.

### Mistakes of the check

- The proxies of `Partitions` held back every connection whose dialer they had not identified yet. On a busy machine that once cut all members off for 4 s. A partition now starts only when all dialers are known.
- `drain_on_busy_link` once replaced healthy nodes while five clusters shared six cores. With two clusters on them, and in the full run, it did not.
- The first version of `Standbys` rejected the 404 that its own cleanup provokes.
