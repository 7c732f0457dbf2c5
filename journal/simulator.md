# The deterministic simulator

The protocol core was written in one piece and had never run. Faults on real processes take seconds each and cannot be repeated exactly, so `internal/testtools/sim` runs the production `session.Host` and `router.Router` against a simulated clock, network and directory. All figures here are simulated, except run times.

    go test ./internal/testtools/sim                                   # 3,000 seeds, 29 s on 2 cores
    go test ./internal/testtools/sim -run TestSeeds -v -timeout 0 -first-seed 0 -seeds 1000000
    go test ./internal/testtools/sim -run TestSeeds -v -trace-seed 42  # every message of one run

## Design

**The checks read frames, not the state machines' fields.** From the prepares, appends and acknowledgements that members send, the simulator rebuilds each epoch's log and what each member has confirmed. After every event or success reply that reaches a client, and after every directory write, all recorded members must have confirmed everything released so far. The core needed no test hooks, and a defect in its bookkeeping cannot hide itself.

**Three modes, because the promises depend on the faults.** One seed in eight has only drains: no failover, no `repairing`. Three have a single fault: no final error, no rebuild, no wait over 3 s. Four have up to 16 overlapping faults: safety, and recovery afterwards. A run draws from only 2 to 6 of the 23 kinds of fault. Half of the faults wait for a protocol step, such as a prepare or a swap, and hit its sender or receiver. Every run ends by deleting all sessions and requiring zero blocks, sequences, replicas, calls and capacity totals.

**Blocks count as 16 KiB but hold 16 bytes.** Memory and link limits behave as usual, the fake engine still fails on a wrong block, and a seed costs about 11 ms. Mapping a fresh block store for each node made a third of the CPU time system time; reusing stores cut that to 4%.

What the checks excuse:

- After a clock jump, exclusion in time and the link budget. Both rest on clocks; the bytes are still checked.
- With too few slots, memory or link (a fifth of the seeds), the 3 s bound and full protection at the end.
- After a directory restore, a pair serves its session until it has registered again.
- Corruption in an owner's memory changes only the checksum. A real flip that the engine reads would give a wrong token, which no protocol prevents.
- With padded logs and either several faults or a constrained node, the budget in the second after a forced log. Also with padded logs, the gateway frames that a node relays.

Not modelled: bandwidth, HTTP, and the real transport and etcd client.

## Defects found

Each seed reproduces its failure only on the code of that time, since any change shifts the random draws.

| Seed | Symptom and cause | Fix |
|---|---|---|
| 178620 | **A deleted session came back.** Its create was applied but timed out; the buddy took over, a client deleted the session, and the creator's retry wrote epoch 1 again. | The retry cannot write. It only fences the first create and reads. |
| 3869 | **A live session was failed as lost.** A new gateway had no membership yet, so it could dial nobody and saw nobody registered. | A node that was never listed counts as gone only after 3 s without a directory error. |
| 28, 868527 | **A session was deleted after a success reply.** The idle timeout, or the cleanup of a refused create, keeps serving while it reads the directory. | Any other request cancels a deletion that no client asked for. |
| 1913, 6766, 7232, 8925 | A node with dead block connections replaced one healthy peer after another, and so discarded the complete copy: long pauses and a rebuild after one fault. | If the replaced peer still answers, each candidate must first confirm a block header. A buddy also takes over when requested blocks stop coming. |
| 832 | An owner sealed a session that needed no block, because another session's had stalled. Its buddy saw no reason to take over. | A dead block connection counts only for sessions that need it. |
| 5368 | Two nodes relayed for each other and wrapped one frame again on every round trip, 600 KB in under a second. | No forwarding along a path that is itself relayed. |
| 631052 | Under heavy loss, repeated messages were lost and repeated at the round-trip rate. | Repeat once a tick. |
| 2, 260, 661 | Streams that complete blocks in the same step exceeded the budget on top of paced traffic. | Each tick predicts the burst from the turns' positions within a block, and lowers the pace. |
| 65076, 252019, 452656 | The same with `--token-rate 0`. It took three attempts. | Slow generation too, drop the fixed floor of the pace, and count generation's own burst. |
| 246 | A turn's first token finished after the prepare, so the owner pushed the whole input unpaced. | Discard that token at the seal. |
| 9812 | A planned move suspended the rebuild that it was waiting for. | Rebuilds are not suspended. |
| 379337 | After a checksum mismatch during a seal, the engine was given an empty prefill. | Advance the held prefix with each block. |
| 18, 27 | Idle pairs outlived a directory restore. | A new registration rereads every record. |
| 424, 1606, 37317 | A former member never learned that its epoch had ended: a read failed once, or the only node that would announce the end had skipped that epoch. | Failed reads are repeated. Former owners and every sender of a swap announce. A buddy without any append reads the record. |
| 118620 | After a handover, the former owner rejected its heir's first append. | It reads the record instead. |
| 10541, 31023, 36125, 110930, 183767, 359515 | Planned moves and a lost notice went past the takeover reserve or the memory limit. | Heirs and learners check capacity, an owner keeps its slot until the swap, and only a confirmed buddy answers a reservation. |

Eight other kinds of failure were mistakes of the checks, such as counting lost packets as received. One guess was wrong: seed 631052 was 0.08% over the budget and looked like the error of a window rounded to 10 ms. With an exact window it still failed, and the trace showed 3,000 appends in one second.

## The million seeds

Seeds 200,000 to 1,199,999 ran in 40 slices while the last fixes landed: 97 simulated days, 2.7 million faults, 2.9 million reconfigurations and 411 million delivered events. Eleven seeds failed, all before commit a5d852f; each cause is in the table or was a mistake of a check. The last 300,000 ran on that commit and passed. So this is a million seeds in all, not a million on one commit. The worst defect, the revived session, appeared once in the 180,000 seeds before them.

A later million, seeds 0 to 999,999, ran on one commit, 30423f5, and passed: 98 simulated days, 2.7 million faults, 2.8 million reconfigurations and 408 million delivered events, in 10 minutes on 28 cores.

## Mutations

`.ci/run mutation` compiles 29 defects in through `go test -overlay` and requires a failure for each (about a minute). The number is the seed that failed first.

| Rule | Defect | Detected as |
|---|---|---|
| 1 | A sealed buddy acknowledges | unsaved output, 57 |
| 2 | A sealed owner releases | unsaved output, 139 |
| 3 | Swap before the candidate's answer | unsaved output, 0 |
| 4 | Unseal after a timeout; when the peer returns | recorded member without log, 28; 43 |
| 5 | A timer discards a proposal | no recovery, 1 |
| 6 | A proposal replaces another proposer's | recorded member without log, 105 |
| 7, 8 | A later epoch, or an earlier attempt, replaces a proposal | `TestCandidateStartsFromRecordedAttempt` |
| 9 | Any attempt's answer counts | unsaved output, 1 |
| 10 | No UID comparison; no read after a restore | record order, 260; leak, 37 |
| 11 | Absent means deleted; never means aborted | recorded member without log, 219; leak, 13 |
| 12 | A candidate ignores its proposer | leak, 1 |
| 13 | An isolated node, or a gateway, fails the session | unjustified final error, 138; 155 |
| 14 | A success, or a refusal, without the buddy | unsaved output, 2; 212 |
| 15 | The router never fails a record; nobody sweeps | no recovery, 27; `TestLostSessions` |
| | A token precedes its acknowledgement | unsaved output, 2 |
| | An acknowledgement precedes its blocks | unnecessary rebuild, 333 |
| | No epoch check, gateway lease, owner lease or fence wait | `TestFormerOwnerIsFenced` |

At first, 3,000 random seeds missed all four fencing defects. They need two readers on different gateways, one of which hears only the former owner, and late. `TestFormerOwnerIsFenced` builds that and varies the timing. The seeds also miss rule 8, because links drop reordered frames, so its test builds frames by hand.

## Fuzzing

`FuzzMessages` alters fields of real messages in a running cluster and replays earlier ones to other members. `FuzzFrames` adds arbitrary bytes. About 13,000 and 8,000 runs found no panic or unbounded allocation, nor did 15 s on each decoder of `internal/protocol/wire`. Together with 2,000 seeds they covered 98.6% of the statements of `session`, `router` and `link`.

## Findings with large logs

200,000 seeds at 45470ad, which added seeds with large logs, had 13 failures. None is a wrong or unsaved token.

- **Link budget, 12 seeds**, fixed as described in [log-transfer.md](log-transfer.md), such as 38319, 38761 and 55784. The five that we replayed reached 101 to 112%. In 55784 a turn's large input is resent after each lost frame without waiting for the budget. In 38319 a log that has waited a second is sent although another one is still in the window.
- **"call hangs", seed 124436, fixed.** Two blocks were damaged in the owner's memory. The buddy remembers one wrong checksum to recognize a repetition, and the two displaced each other. It now tracks only one block at a time.

Seeds that ran while fragments and permits were added found five more:

| Seed | Symptom and cause | Fix |
|---|---|---|
| 167, 2087, 2679 | A create was written after its client's reply. These needed a new check. | [Permits](create-guard.md) |
| 130578, 141054 | A forced log was repeated without bound on a path that lost frames. | No forcing there |
| 184262 | A drained node exited before its last notice had arrived, and a peer reported it as crashed. | It waits 100 ms. |
| 809197 | Owner and buddy were cut off from each other. The one that lost the swap never read the record again, and sent its log to the only candidate over and over, which starved a turn's input for 3 s. It was the one failure in a million seeds at 02253a7. | A candidate that refuses an outdated prepare sends the record. |
| 335365 | With inexact rebuilds, an acknowledgement of replaced input blocks let a turn start, and the owner then pushed them all unpaced. | The first token waits for a later acknowledgement. |

## An idle timeout before the last event was saved

After the change to standbys, one seed in a million (569572) deleted a session whose last turn had ended only on its owner: the buddy was slow for longer than that run's idle timeout of 1.5 s. A session now expires only once all of its log is saved. Seeds 0 to 999,999 then passed on 5a3a4d6, with no exemption from the budget for logs.

## On the rewritten core

The random workload now also has clients that resend their history (from `workload.Spec`, with branches, regenerations and erasures), two tenants with equal prompts, and an input that fails every sequence or crashes every engine. A seed costs 28 ms of CPU. New checks:

- Each block carries the tenant for which it was computed, and no sequence may start from another tenant's.
- After half of the sessions are deleted, no node may hold more than the distinct blocks of its remaining ones.
- No token is generated more than 256 tokens beyond a buddy's blocks, except the 32 granted in the previous epoch.
- No follower acknowledges a longer log than its owner has.

None of the defects gave a wrong token. The first three came from porting scenario tests whose failures looked like outdated expectations.

| Found by | Symptom and cause | Fix |
|---|---|---|
| `TestFailoverSendsOnlyTail` | A failover sent whole logs. It passed over a standby on the survivor's or the failed node's rack, which with two racks is every standby. | A long log goes to its standby on any rack, and a planned move corrects the racks. |
| `TestRackLossOnFullLink` | A stream at the lag bound waited over 3 s, behind all blocks of the other streams. | The blocks that hold a stream get the highest priority. That alone failed again with many such streams on one node, so they also take turns. |
| `TestDenseLogsKeepPauseAndBudget` | A pair stayed on one rack for minutes. Its learner shared the lowest priority with standbys. | Learners outrank standbys. |
| `TestTurnsOutgrowMemory` | **Admitted turns ended with `protection_lost` after one crash.** Long turns had grown into the memory that repair needs. | A failover does not count growth since admission; turns are suspended instead. |
| The same | **Deadlock.** Each of two nodes kept the turn that the other had suspended. | The turn with the lowest UID displaces the others. |
| `FuzzMessages` | **Use after free.** Blocks were released between a sequence's start and the end of that flush. | The command is sent at once. |
| Seed 6586 | **Livelock.** A learner's log ended in a context that a resent history had replaced. It requested those blocks for ever, ahead of the rest of the log. | The log comes first. |
| Seed 6357 | After a handover, the former owner gave away the slot of an uncommitted turn that its successor continued. | It keeps a reservation. |
| `TestFullLinkSurvivesFaults` | Tokens granted before a planned move took the new buddy past the lag bound. | The move waits until they cannot. |
| Seed 424 | Outdated reports of stalled blocks forced a handover to an incomplete buddy: a rebuild after one short cutoff. | Only a session whose own buddy is stalled is forced. |
| Seed 15252 | An idle owner missed the notice of its replacement and kept the session. | After lost frames it repeats `Follow`. |
| Seed 26264 | A prepare exceeded the memory limit by a new session's overhead. | It is counted first. |
| Seeds 32967, 41639 | A late message about a deleted session hid its successor from lookups by key. | The index lists all sessions of a key. |
| Seeds 103124, 131888 | An idle pair stayed on one rack after the other rack had registered again. | New partners start a review. |
| Seed 220896 | With its block connections dead, an owner waited for a learner before it handed over: a first token after 3.01 s. | A move ends when its target reports stalled blocks. |
| Seed 269602 | A relay admitted two large requests on one balance, and their receiver reached 103% of the budget. | Admitted frames count until they are charged. |
| `TestSlowPathIsAvoided` | A slow path's reports replaced its pings, so it had no round trips and became healthy after 6 s. | A slow path is pinged twice a sample. |

Three failures were the simulator's own: its sweeper took one record at a time, its slow prefill broke the engine's progress timeout, and a heavy-tailed turn outlasted the liveness check.

Not fixed: a standby that shares a rack with a member stays there, and a drained node exits before other standbys have its logs. The next failure then sends whole logs. That keeps the 3 s promise at real proportions, where a node's logs take about half a second of its budget, but not with single logs of several seconds, which admission accepts up to 10 s.

### Mutants

All 46 are detected, in 227 s on 9 busy cores. Random seeds find 35, and the other 11 have a test of their own. These survived 6,000 seeds or needed about as many:

| Rule | Why | Detector |
|---|---|---|
| 8 | Package `link` drops reordered frames, so the rule is redundant on that link. | The transcripts of package `reconfig` |
| 17 | No random check covers a reply after a final error. | `TestLostSessionStaysLost` |
| 19, order of appends | The buddy's wrong log showed only if that buddy took over. Three versions of a directed test missed it. | The check of acknowledged lengths, in `TestHandoverLosesLastAppends` |
| 21, accept by key | It needs a late block, a replaced context and then a takeover. | `TestLateBlockOfReplacedAnswer` |
