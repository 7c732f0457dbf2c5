# Design review

> **Replaced** by [core-redesign.md](core-redesign.md), which rewrote the node that is reviewed here.

## Question

Can a reader who is new to the code start at docs/architecture.md and follow one token and one failover through the packages?

The review read most of `session`, and the parts of `router`, `link`, `driver`, `node` and `gateway` on those two paths. The other packages were only searched, for duplicated lines, unreachable functions, unread fields and exports, and names. No behaviour changed.

## Findings

Inside the state machines both paths were easy to follow: each step has its own file, and `observeRecord` is the only transition between epochs. The obstacles were at their edges.

| Finding | Change |
|---|---|
| The page never said what calls the state machines, or how their effects reach a socket | A section on `driver` and the two environments |
| The token's path ended at "`gateway`", which is a tree of packages. The failover's path omitted detection, the choice of a buddy, the gateway's part and repair. | Both name their files from start to end |
| Follower, replica, candidate, call, reader and saved were not defined | A table of terms |
| The package table omitted the HTTP, operator and command packages | Added |
| Not documented: a buddy's timeout for blocks, the delay of idle sessions, the load at which rebalancing starts, the moves after a refusal or a long repair backlog, grants for logs, and the reserve for bursts | Added to architecture.md and capacity.md |
| capacity.md's stream counts ignored the frame headers that admission charges for each partner | Computed again: 553, 1,389 and 5,568 instead of 557, 1,393 and 5,572 |
| About 30 functions had one-word names such as `attempt`, `divide` and `observe`; `heir`, `crowded` and `doubtful` were metaphors | Renamed |
| `deadcode -test` reported nothing, but a count of references found `Cluster.GetPID` and one field of a test unused | Removed |
| The two HTTP test suites each had their own code to send a request and to predict a token | Moved to `gatewaytest` |

The flags and defaults in commands.md matched `--help`, and every test that the docs name exists. Of the 40 largest pairs of similar lines, most were imports, constants, struct tags and type switches.

## Left as it is

| Item | Reason |
|---|---|
| `session/plan.go` holds drain and rebalancing, and `session/host.go` also dispatches messages | Each would be clearer as two files, but bug fixes in that package were in progress |
| `session` has long conditions that mix `&&` and `\|\|` without parentheses, such as in `hasRoomForLog` and `scheduleEngine`, and statements with effects in the headers of `if` | The same. They are the hardest lines to read. |
| `session` has one test file and `router` none | The simulator tests both |
| "Member" means both a process of the cluster and a node that a record names | Both meanings are in the types and the docs |
| `victims` and `flood` in the load generator, `heirs` in the fleet simulation | They are part of flags and output formats |
| test/acceptance has its own verifier, and builds the binary as test/sdk does | It is independent on purpose |
| `Host` and `Router` each have `setTime` and `allocateID` | Two statements each; a shared type would be longer |
| The mutants match source text, and only `.ci/run mutation` notices when one no longer applies | All still applied after the renames |

## Second review: standbys, offered blocks, delta framing, prefetching

| Finding | Change |
|---|---|
| **Bug.** A drain that timed out replaced the leaving buddy with a node that was sent the whole log, even its own learner, while the stream was sealed. A fully protected stream paused for more than 3 s, where a crash would not have (simulated). | It continues with the learner, the other buddy or a standby. `TestDrainTimeoutKeepsPause` fails in 11 of 28 cases without the fix, and in 2 without the learner's part. |
| **Bug.** Lost block requests stayed outstanding once their session had left the node. Offered blocks count them, so enough of them stopped the streams of every other owner, and no timeout runs during an offer. | They expire after 300 ms without a header; `TestLostRequestsFreeLiveBlockRoom` |
| architecture.md used *tail* without defining it. Both paths can still be followed from it. | Defined |
| The condition for a large log stood in four files | `hasLargeLog` |

Suspicions that were not confirmed:

- **Other single faults with large logs.** Ten kinds of fault, of six durations, hit the owner or a buddy in four layouts: 480 simulated runs without a violation after the fixes.
- **Quadratic CPU.** Five nodes with 1,500 idle sessions each, all with standbys, and one crash (simulated, one profile): `tickStandbys` took 16% of the run and `sendLogs` 7%. `extendStandby` scans the queued logs, but only for sessions that lack more than three tails. The linear cost is larger: every tick plans every large log's standbys again.
- **A forked log from a standby** (by reading). Every length that reaches a standby or `retainLog` is saved, and a member's offset never reads the standby's copy.
- **A delta applied to the wrong session** (by reading). After a gap no slot is bound, and a binding also sets the next index on both sides.
- The five pairs of similar lines that the changes added are imports, constants and a type switch.

Left as it is:

| Item | Reason |
|---|---|
| After a search without any candidate or a failed directory request, `queuePrepare` sends whole logs, also to a standby that never refused a tail | We found no single fault that leads there. Remembering which nodes refused would be exact. |
| `blockReceiver.pushCount` is updated only by a frame to that peer, so a former owner that is no partner keeps its room until the next frame, or until it is forgotten after 10 s | Found by reading; at most one block for each of its streams |
| A reply carries the turn's metadata, up to 1 MiB, and a relay of it is not paced. One simulated run exceeded the budget with it. | The simulator's check exempts relayed gateway traffic in runs with `maxPadding`, as in the 480 above. The budget is exceeded all the same. |
| `standby_plan.go` also computes the tail size and selects a standby as buddy | Both follow from where standbys are placed |
