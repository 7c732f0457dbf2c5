# Rare faults of billing and liveness

The simulator found these in 210,000 seeds after [billing-once.md](billing-once.md).

| Fault | Cause | Change |
|---|---|---|
| A turn was billed although its request had moved to another session. | The request had been sent twice. One copy was refused, the other accepted later, and the gateway confirmed that late reply as if the client had closed its connection. | A call that restarts is never confirmed. |
| A successor generated for a request that nobody had answered. | The owner crashed before its first `Append`, and the creation's checkpoint said "confirmed". | It says "pending". |
| An unanswered turn was billed when another request deleted or cancelled it. | Only the claim was checked, and a read sets it before any reply is released. | The turn's entry must be committed too. |
| A deleted turn had no record. | The owner lost power between its swap and its record. | See below. |
| A turn that had failed twice waited for a minute. | It must not start beside a sequence without a token, and one was paused for a reader that never came. | A new, paused turn does not count. |
| A replaced owner kept an idle session until its expiry. | The standby had taken over, its notice was lost, and the owner asked only its buddy, which knew no better. | After lost frames it asks a standby with a vote too. |

**The deleted turn.** At first the buddy wrote the record if it suspected the owner. A buddy that had itself been cut off then billed 16 of 31 tokens, because an absent record does not tell its last epoch. We then had the owner write a progress record before the swap (bc32088), but that gave every deleted turn two records without any fault. So the buddy writes the record after all, but only if the owner refuses connections or a second node has confirmed its silence.

**The paused sequence.** Exempting every paused sequence ended 9 of 100,000 seeds with `restore_failed`, because a turn that has failed before is also paused for a moment when it starts.

## Engine rollouts beyond the tested seeds

`TestEnginesAreReplacedNodeByNode` had been given twice the memory. It has its own again: of seeds 0 to 599, four fail with either amount, and none only with the smaller. Other changes then shifted the runs: 214 and 453 passed without a fix, and six of seeds 0 to 2,999 failed.

| Seeds | Cause | Change |
|---|---|---|
| 503 and 748, earlier 214 | A client disconnected before its reply, and the gateway declined the turn. That waited for the abandon timeout, and a drain with it, because no other node had the old engine. The gateway kept only the highest ID of the calls that must not be confirmed, and every continuation raised it. | The gateway keeps the IDs of closed calls for as long as they could have waited, and confirms only those. |
| 249 | A turn waited 3 s for a buddy with the new engine. No turn was running, so the 4 MB log was copied behind those of other sessions' standbys. | A move for which a turn waits skips the background queue, and its log has a running turn's priority. |

Three seeds still failed, of which the first two pass since [a later fix](bug-awaited-move-keeps-low-priority.md). In 1427 the turn arrives after the copy has started, and a follower keeps the priority of its first `Follow`. In 2253 two buddies are replaced one after the other, which takes 1.4 s each. Both pause for over 3 s, with logs of about 3 MB on 0.3 Gbit/s. In 1460, a turn among 48 sessions is refused for lack of memory; we did not look further.

## One bad engine ended a session

A successor lacked one block, recomputed it wrongly, and handed the session over. The next owner had no blocks, so it handed the session back to the complete copy. After three failures on the same engine within 40 ms, the session ended with `restore_failed`. An owner now completes its rebuild if the turn has only one attempt left. Forbidding the first return too would cost a whole prefill after every transient failure.

## Other findings

**A check that was right.** We had exempted a turn that another client had read from the check for double bills. But a declined continuation waited a minute for a repetition that cannot come, and any read of its session started it, under a request that was already billed in a new session. The owner now cancels it at the decline, and the exemption is gone. Without it, seed 1375 billed an input twice: another client read and deleted a session whose create was unanswered, and the create ran again. A turn that only a read has claimed is now billed at a deletion only if it has a token. By the code, a request is still billed twice if another client reads its turn before the gateway has answered for it, and the turn gets a token.

**A check that was wrong.** One abandonment was permitted after several faults and the other was not, although the APIs report both as `session_unavailable`.

**[Fixed later](bug-tokens-in-transit-billed.md).** If owner and buddy die between a turn's usage record and its last events, the finished record outranks the gateway's. One of 25 runs of `TestRequestsRaceDoubleFaults/crashes` thus billed 2 tokens to a client that had received 1 and `session_lost`. The logs cannot tell that from a turn that was read to its end on another gateway.

One seed in 100,000, with six faults on a link of 50 Mbit/s, received 1% more than the budget in one second.

## 300,000 seeds at 83c3380

Five seeds from 20,000,000 on fail, none with a wrong or lost token. The two with a suspicion [were examined later](bug-unannounced-drain.md). The other three pass now, perhaps only because other changes have shifted their runs.

| Seeds | Finding |
|---|---|
| 20049755 | A cut-off owner took its successor's delete for its own, and wrote a second record with the same counts. `tandem usage` keeps the right one. |
| 20058375 | Other clients read and deleted a conversation's session while a crash delayed the answer to its create. The create ran again, and both turns were billed. |
| 20107507, 20250377 | A node suspected a peer during that peer's planned restart, apparently the process that had exited. |
| 20249098 | A first token took 3.04 s, with logs of 375 KB on 0.3 Gbit/s. |

A run of a million seeds at c3f0152 reached its timeout of 22 minutes on 32 cores shortly before its end, and so reported nothing. Use `-v`, which prints failures as they occur.

## 100,000 seeds at 5c2b630

Of the seeds from 70,000,000 on, 70052467 and 70066584 fail: a cancelled turn that no client had claimed is billed. [Another client had read it](bug-read-starts-unanswered-turn.md).

## Seed 40043858

At 4672027, the owner's outbound block connections were dead while its other traffic passed. A new turn's input exceeded the buddy's permitted lag, so generation waited. The fetches were repeated every 0.6 s, and the owner handed the session over only 2.6 s after the fault began. A second move replaced it as the buddy, and the first token took 3.04 s. We did not try a fix. Other changes have shifted the run, which now passes.

## Seeds at 3767f36

| Seed | Finding |
|---|---|
| 11631 | [Two unrelated faults of tokenizers](bug-coincident-tokenizer-failures.md). |
| 86690 | [A next turn's log beside voting standbys](bug-standby-drops-last-log.md), which is open. |
| 103635 | [A drain waited for a backoff](bug-drain-waits-for-backoff.md). |
| 500010155 | With `--hold-until-copied`, a failover's stream waited for 38 blocks, which take a second of the whole budget of a 50 Mbit/s link. Three more sessions were being repaired from the same node. That is the documented price of the option, which the simulator does not exempt. |
| 137349 | An idle session's members shared a rack. The other rack had one node that refused the session and one that had just been unhealthy. When the second had recovered, the move's backoff had reached its 30 s, and the check allows 40 s in all. Ending the backoff for each new standby would copy the log every second in a full cluster. |
| 79942, 20250377, 40043858 | They pass, perhaps only because their runs have shifted. |

Of the rollouts, seeds 133, 155, 359, 408, 417 and 467 had failed at an earlier commit, and pass. Five of seeds 100 to 3,099 fail. None has the pause of 0.75 s that three of those six had.

| Seeds | Finding |
|---|---|
| 1460, 3012 | A turn among 48 sessions with two buddies is refused for memory. In 3012 only three nodes had the new engine, so each of those held every session that had moved. |
| 1640 | A buddy refuses the next turn of a session with a log of 5 MB, on nodes of 32 MiB. |
| 1795 | A turn waits 3 s for a handover and then for a buddy with the new engine, with a log of 2.4 MB on 0.3 Gbit/s. |
| 1875 | A client left before its reply. The gateway's confirmation reached the owner as that completed a handover, and no `Append` carried it to the successor. The turn waited for the abandon timeout, and so did the drain of the only other node with its engine. An immediate `Append` would only narrow that window. Closing it needs the gateway to repeat the confirmation to a successor, which we did not build. |

## 200,000 seeds at 5fe5bdb

Thirteen seeds from 700,000,000 on failed, none with a wrong or lost token. Five are fixed.

| Seeds | Finding |
|---|---|
| 700057059, 700177403 | [A new buddy fetched blocks from the unhealthy one](bug-repair-from-unhealthy-buddy.md). Fixed. |
| 700051827, 700126819 | [A retried input waited for another turn's token rate](bug-suspect-input-waits-for-paced-turn.md). Fixed. |
| 700106097 | [A standby kept proposing a session that had ended](bug-standby-proposes-ended-session.md). Fixed. |
| 700065852 | A partition left a session's members on one rack, with a turn that no client read. Both nodes of the other rack refused its reservation, a third of a node's memory. The turn keeps that for the abandon timeout of 60 s, and the check allows 40 s. The owner [asked only one of them](bug-move-repeats-refusing-node.md), but with that fixed alone the seed still fails. It passes now, as 137349 does, only because its run has shifted. |
| 700157395 | A buddy reserved a next turn with 159 KB of log, and then accepted two new sessions with 205 KB, on a node of 1.1 MB that held a standby's log of 384 KB. The test for a new log counts the logs that are announced, but not one that is only reserved. The accounts then exceeded the limit by 2%, before the bytes had arrived. It is [the known case](bug-standby-drops-last-log.md) of a turn's log over 1/32 of the memory. Counting all reservations there would also delay failovers, so we did not try it. |
| 700138098, 700164638 | A drain on 50 Mbit/s needed more than the simulator's 12 s for its copies. One node was the source of most blocks in the first seed, and the receiver of all in the second, and it used its whole link budget. The last moves were then forced. No stream paused for 3 s. |
| 700117402, 700139863, 700157088, 700189672 | As in 500010155, `--hold-until-copied` held a stream until its new buddy had all blocks, on 50 Mbit/s. All four pass without the option. |

## 100,000 seeds after those fixes

| Seeds | Finding |
|---|---|
| 810013275 | [Endless moves](bug-single-turn-moves-forever.md), each of which [restarted a fence](bug-each-move-restarts-fence.md). Fixed. |
| 840014626 | A conversation's client left before its reply, so the owner began to delete the new session. Another client's request for that session through the session API stopped the deletion, and a third client then read the turn as cancelled. The check accepts that only after a fault. No client had been told of the turn. The seed fails at 5fe5bdb too, and we changed neither the code nor the check. |

## 260,000 seeds with three voters

Seeds 910000000 to 910259999 ran in batches of 5,000 while the code changed, from a125597 to 748d6d9. The last 225,000 had the log-first drain, and only the last 20,000 had every fix below. None lost or forked a token or a session. 28 failed:

| Seeds | Finding |
|---|---|
| 6 | A deleted turn had delivered tokens and no bill. A delete joined the deletion of an unclaimed session whose turn a later read then started, or a turn that waited for its reservations started after the delete. Fixed. |
| 1 | A node flushed in a loop. A suspended owner counted the memory of a backed turn that was still being admitted as memory that it could take. Such a turn cannot be suspended, so the owner resumed and was suspended again at each flush. Fixed. The first guess, a cancellation that repeated itself, was wrong. |
| 1 | A gateway whose clock had jumped by 5.6 s took an erased turn for an expired one, and sent a retryable error. The check now accepts that after such a jump. |
| 8 | A wait of over 3 s; up to 4.6 s in the six that were measured to their end. Open, and not examined. |
| 6 | An owner rebuilt blocks that another node had. Open, and not examined. |
| 3 | A session stayed with two nodes. In the one that was examined, every other node refused its log of 295 KB, of 573 KB of memory. Open. |
| 2 | A drain timed out. Open. |
| 1 | A node exceeded its link budget of 125 MB in a second by 176 bytes. Open. |

The wider run of `TestFullLinkSurvivesFaults`, with the limits on pauses and drains applied, shows how an overloaded link behaves. Of about 2,100 seeds, about 50 had a drain that timed out, about 20 a wait of 3 to 20 s, and three a first token that still waited for its blocks after 45 s. There is no such count for 369a5d5.
