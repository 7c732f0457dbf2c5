# Work in the state machines that grows with a log or a table

**Problem.** An independent, model-run check deleted six chains of 2,600 stored responses from their newest ends, and crashed one node. Over 100 failovers then replaced healthy nodes, and streams paused for up to 8.7 s. Each erasure decoded every erased turn at the log's end again, so a node that received such a log stalled inside `Host`. A drain copies logs in the same way.

We then read `Host`, `Router` and the modules that they call for any other step whose cost grows. Placement and memory admission were being rewritten, and are not covered.

## Fixed

| Step | Cost before | Now | 2,500 turns | 250,000 turns |
|---|---|---|---|---|
| Indexing n erasures from the end | n²/2 decodings | Each turn is visited once, and not decoded. | 9 ms for the whole log | 470 ms, in requests of at most 512 KiB |
| `Truncate` of anything but tokens, at the start of an epoch | Indexing the whole log | It restarts at the last turn whose kept context is intact. | 12 µs | 5 µs |
| `Fork`, before each next turn | A copy of all turns: 0.6 ms and 46 ms | The goroutine that appends makes the copy. | constant | constant |
| A turn's parameters or source | A scan of all earlier turns | Each patch points to the turn that it extends. | 5 µs | 2 µs |
| A backlog in the router | 125 ns a token, under the cell's lock | [17 ns](resuming-responses.md) | | |

The times are measured by `BenchmarkChain`, on a busy machine. The index of a turn grew from 120 to 144 bytes.

**Rejected for `Truncate`:** an undo log. It would have to keep the tokens that each turn cuts from the context, although only the uncommitted end is ever removed, and the log does not know where that starts.

## Left, with their bounds

| Step | Grows with | Bound |
|---|---|---|
| `Truncate` | The last remaining turn, and those whose context the removed entries have cut | The whole log only if an uncommitted turn or erasure has cut the context to its first turn. A continuation cannot, because it must extend the last input. |
| `FindTurnByDigest`, `HasIndependentTurns` | Turns | 2 µs for 2,500, and 5 ms for 250,000 (measured). Only continuations and failed turns use them. |
| The first change of a log whose fork was refused | Turns | One copy, as `Fork` had |
| Cutting or comparing a context | Tokens | One pass over at most 4 MiB |
| A part of a source | The later turns that add to it | It decodes only those in its 64 KiB. |
| The intake queue's searches | Waiting calls | 4,096, by its memory limit |
| A session's readers, a route's calls | Readers | 1,000 a tenant and gateway beyond four a session |
| A loss of frames, a sweep of active sessions, the router's tick | Running streams | One pass. Idle sessions are visited in slices of 64. |
| A change of the membership | Members, and one list of session UIDs | One pass. Hints follow at 128 a tick. |
| An engine's failure, in the router | Waiting calls | One pass, which hashes only inputs of a suspect's size |

**Tests.** `cost_test.go` counts allocations instead of time. The check's script passes.
