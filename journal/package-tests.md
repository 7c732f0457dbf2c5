# Tests of the core's packages

## Problem

After the core was split into packages, only the simulator checked it. A failing seed shows that a promise was broken, but not which exchange was intended.

## Choice

| Subject | Form | Reason |
|---|---|---|
| `replica`, `reconfig`, `arbiter`, `delivery` | Transcripts, as in etcd's Raft library | The order of the messages is the specification. |
| `sessionlog`, `blockindex`, `admission` | Random operations, compared with a recount; transcripts or tables for the rules | They update derived state incrementally, so a recount is a cheap oracle. |
| `transfer`, `planner`, `generation` | Limits and decision tables; transcripts of `transfer` with one request for each demand | Their schedules and weights are tuned, and an exact transcript would change each time. |
| `wire` | Golden bytes of explicit JSON values | Values that the test fills by reflection would change with each compatible new field. |

The transcripts of `replica` and `reconfig` use their own few lines of dispatch instead of package `session`. They do not show that `session` calls them in the right order; the simulator does.

## Do the tests detect faults?

They found no bug. To check the tests, each single-line `if` condition of the eleven packages other than `wire` was made false in turn, except those of assertions.

| Tests | Mutants detected |
|---|---|
| First version, with 96 to 100% of the statements covered | 201 of 236 |
| After closing the gaps (three conditions had become a `switch`) | 208 of 233 |

Coverage had hidden two wrong guesses:

- A transcript seemed to show that a refusal ends a demand. The demand had already ended, because its only request was pending.
- The expected node of several selection cases also won the tie-break. It now has the highest load, so only the rule under test can select it.

Of the 25 remaining mutants, 18 remove a fast path, a memory optimization or one of two redundant conditions. Seven change behaviour that these tests do not check: four load adjustments and weights of the planner, its handover to another engine, the bound on copies in transit, and the fetcher's skipping of an ended demand.

## Partners by ring distance

One test of `placement` could not be ported. It required the whole partner set to be even over racks. Partners are now the nearest nodes on a hash ring, and only their order is interleaved by rack. Computed for 2,000 nodes on 50 racks, with 64 partners:

| Selection | Partners on a node's most frequent rack: mean, maximum | Possible peers with standbys: mean, maximum |
|---|---|---|
| Nearest, then interleaved (kept) | 4.3, 7 | 130, 138 |
| Interleaved, then the first 64 | 2, 2 | 128, 262 |

The second is even over racks but not over nodes. Of 500 nodes, each was selected 15 to 126 times, and the only node of a rack became a partner of all 400 others. The test now requires an even spread of the leading partners, and a new test bounds the peers.
