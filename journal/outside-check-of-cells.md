# An outside check of voting standbys, cells and idempotency keys

The changes since 6a90e0b were checked against the manual, without reading the implementation, between 7cf8faf and 3a858a4. The clusters had 4 to 9 nodes with the fake engine and blocks of 256 bytes to 1 KiB. They ran on 6 to 8 cores of a busy machine, so the times below are no benchmark. Scenarios without a test name were run once or twice and not kept.

## What held

No scenario found a lost or resurrected turn. Apart from the first fault of the next section, none found an ID with two sessions, or a turn that this version billed wrongly.

| Scenario | Result |
|---|---|
| Two nodes crash, freeze or are cut off, within 30 ms of turns, deletes and erasures (`RequestsRaceDoubleFaults`, `RequestsRaceDoubleCutoffs`) | No final error, except for a turn that ran on two crashed nodes. If the cut-off pair still reaches a gateway, an idle session's turn can wait 5.1 s. |
| Two crashes 0 to 1.5 s after the last `done`; 0 to 6 s apart; after a drain; beside a node that was frozen during turns and deletes | None of 7,184 idle sessions was lost. |
| Competing creates of one ID while cells are drained, removed and added, beside a crash or a frozen gateway (`CellChanges`, `CellChangesWithStaleGateway`) | One winner each time. The same held after five killed `cell add` commands, after `cell remove --lost`, and after a restore with `cell repair`. |
| One of three cells is frozen or killed (in part `CellWithoutQuorum`) | New and continued chat completions got their status within 0.8 s. |
| Keyed requests from two clients through seven single faults (`IdempotencyKeys`) | About 2,900 turns a run, each generated and billed once. |
| Deletes and cancels within 20 ms of a single fault | All 2,880 turns had one usage record. |
| A gateway crashes or freezes during requests without a key | At most about 3 and 33 tokens were billed beyond those received. |
| Prompts of 50,000 tokens from 3 and 10 times as many clients as slots, and a crash (`OverloadWithLongPrompts`) | Longest gaps of 230 and 628 ms. |
| 300 clients of a tenant with 150 streams, in two cells | Another tenant was never refused. The first had 164 streams once, which the manual allows for short turns. |
| A rack, a gateway and etcd's leader are split off, in both directions and in one | Longest gaps of 2.1 and 2.6 s in two runs, the nearest to the 3 s limit. |
| 10% and 40% loss or 1 Mbit/s on one node, and 3% loss everywhere | Longest gap of 545 ms. |
| All members roll from 6a90e0b, back and forward again, with 24 faults | Longest gap of 164 ms. The sessions that 6a90e0b had created then survived two crashes. |
| 6a90e0b's coordinator data, snapshot, flags, metrics and local examples | They work. The one removed flag is in the changelog. |

Dense, Large, real models, systemd and Kubernetes were not part of this check.

## What did not

- **A starting gateway let one ID run in two cells.** Two keyed requests were generated and billed twice, in the fifth run of `IdempotencyKeys` with two cells, after four had passed. `StartingGatewayKeepsIDsUnique` then showed it in 2 of 7 runs, or about 1 of 70 restarts. The gateway deleted a pointer to a cell that it did not know yet. Since 1d8ec91, 960 restarts have passed.
- **`created_at` differed by a second** between a response's stream and its replay, if a new gateway serves a node of 6a90e0b. A rollback passes through that state. It affected 54 responses in 22 s, and none with the other three combinations of versions. 8149e9a fixed it.
- **A branch of a stored response can wait 4.1 s** while its cell had no quorum. A gateway that had started during the outage refused it. The manual had said that such requests succeed.
- **A branch can miss its cache with several cells**, even at 3 running turns a node: 518 tokens in 1 of 700 requests, and with `--instant-prompts` all 20,006 in 1 of 800. In a drained cell, branches missed too. The manual now says both.
- **One deleted turn had no usage record** during the rollback. Its delete raced a crash while all nodes ran 6a90e0b, whose manual lists that case.

One wrong guess: the first client expected `retryable` in the errors of OpenAI's and Anthropic's APIs, and so gave up on `session_unavailable`. Those errors have only the code.
