# Splitting the node's state machine

## Problem

After the [redesign](core-redesign.md), `internal/node/session` had 5,610 lines in 32 files. Its types had
separate names, but each reached the others' fields through `session` and `node`. The
[second review](second-review.md) named it as the one package that a newcomer could not change alone.

## Options

| Option | Result |
|---|---|
| Keep one package, and only agree not to cross types | Rejected. That was the rule so far, and nothing enforced it. |
| One package for each role, with an interface back to the session | Rejected on paper. The owner needs about 14 calls back, which is the same coupling with more lines. |
| Parts that know no session: they get the log and the blocks, and return a step or an outcome | **Chosen** for `runner`, `tracker`, `mover`, `follower`, `proposer` and `call`. |
| Node-wide modules that know a session by a small interface | **Chosen** for `memory` (2 methods), `sessiontable` (3) and `copier` (6). |

`session` keeps what must be decided in one order: the transition between epochs, the seal, and which
part acts when. `host` keeps dispatch and timers.

## Check

Before the split we hashed the complete traces of simulator seeds 0 to 2,999. All 3,000 hashes were the
same afterwards, at the first attempt. One change followed that alters traces: attempts and reservations
no longer share a counter. Every mutant is still detected.

## Cost

The split made the code longer, not shorter: about 7,100 lines in 16 packages, of which `session` has
2,200 and `host` 820. The additions are imports, constructors, and comments on exported names.
