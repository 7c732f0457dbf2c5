# Tests of the node's modules

After the node's state machine was split into packages, only the simulator covered them. Each now has tests of its
contract on shared fixtures (`internal/testtools/nodetest`), and `internal/node/host` has a transcript of four hosts.

## Faults that the simulator had missed

Each had a failing test before its fix.

| Fault | Why the simulator missed it |
|---|---|
| The runner logged a token before it checked the recomputed blocks of the same event. A wrong rebuild so committed a token, which also reset the count of failures. | Its engine publishes a prefill in events without tokens. |
| With 256 or more tokens a block, the lag bound stops generation before the block that would raise it is published (argued from the formula, not run). Engines over 128 are now refused. A lag bound that grows with the block was the alternative, but it would change rule 22. | Its blocks have 16 tokens. |
| A follower that dropped a block below its repair base sent no Ack, so an idle owner went on counting a complete copy. | Not examined. |
| A create with seed 0 replayed an earlier one whose omitted seed had been drawn at random. | Not examined. |

## Do the tests detect anything?

66 one-line mutants were run once through `go test -overlay`. One survived at first, a timer that stays at its heap
index when it is rescheduled, and its test was changed. All 66 then failed a test, and each of the 46 tests failed for
some mutant. These mutants are not kept, because each quotes a line that would have to be maintained.

The host transcript shows only roles, epochs, indexes and entries. With all fields, each change of an encoding or a
size would rewrite it.
