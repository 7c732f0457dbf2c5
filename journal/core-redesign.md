# Rebuilding the node around one review

Replaces the mechanisms of [block-budget.md](block-budget.md), [log-transfer.md](log-transfer.md), [standby.md](standby.md) and [delegated-swap.md](delegated-swap.md), and the delta encoding of [framing.md](framing.md).

## Problem

At 4db5984, 150 contexts of 100,000 tokens a node made a crash pause 180 to 490 ms, and a second crash 46 s. `session.Host` had 298 methods and 98 tuned constants. Each event handler had to remember every total and timer that its change affected, so timing could not be changed safely.

## Options

| Option | Verdict |
|---|---|
| Add standbys with blocks to the old Host, then split it | Standby, learner and buddy were three code paths, with four kinds of pacing between them. Every step would have been written twice. |
| A Raft group for each session | Needs three voters for each token, and elections for 300,000 groups. etcd already decides epochs. |
| Rewrite the node on the old rules, with the simulator as the referee | Chosen. The cost: the node did not build for about 40 minutes, so the changes have no separate gains against the release, except those that a flag can turn off ([standby-comparison.md](standby-comparison.md)). |

## What was built

- **Level-triggered review.** An input records a fact and queues its session. `review` derives the next action, the claims on the node and the next timer. `accounts.update` replaces a session's whole contribution to the totals, so no handler adjusts one. An idle session is a map entry and a heap timer.
- **All logs of an epoch are prefixes of the owner's.** A proposal is therefore a length and an engine state, not a copy of the log. The price is rule 20.
- **Followers pull.** One `Fetch` serves logs and blocks. Offers, grants, fragments, phase histograms and token spacing are gone.
- **Commit on the log**, with a lag of 256 tokens in the blocks (rule 22) and 32 in the log.
- **Joint commit for planned moves** (rules 18 and 19) instead of sealing, so the delegation of swaps is gone. A node that is cut off from etcd forwards its requests through a peer.
- **Blocks by key**, alive only while a session refers to them. A cached prefix is an invisible idle session, so there is no second lifetime to manage, and a delete frees exactly what nothing else uses.
- **Growth is reserved 8,192 tokens ahead.** Reserving the whole limit refused requests without one. When turns outgrow a node, all nodes suspend the highest UID first, so the lowest always finishes and no two nodes wait for each other.
- **Partners by distance on a ring.** With rendezvous hashing, a buddy's standbys were anywhere in the fleet: 127 peers at 200 nodes. Partners of partners are now near too. Fixed cells of 128 would bound peers more tightly, but every change of the fleet's size moves their borders.

## What the simulator found in the new code

1. A retained copy of a running session never expired.
2. A session went from a failed engine to another node and back before the first was probed, and the third fault ended it. Engines are now probed before each further sequence.
3. A dismissal was lost while a proposal was pending.
4. A proposal that was not yet accepted was dropped without an answer, so a create hung.
5. A second suspicion within one tick was not published to the sessions.
6. Sessions on one rack were not reviewed when another rack appeared.
7. An idle owner's lag was mistaken for eviction, so it handed over to an incomplete buddy.
8. Announced logs did not count as memory.
9. A learner in a joint commit was not asked to reserve a new turn.
10. Relayed frames took 101% of the budget.
11. Repair never ended when an idle successor lacked its own lag: 8 of 20,000 seeds.

None lost or changed a token. Ten are missing triggers or accounts, which a level-triggered design still allows wherever a fact lives outside the session.

## Size

The aim was a smaller core. It is not smaller: `session` fell from 6,916 lines to about 4,800, but with the packages that came out of it the sum is about 8,200. That includes features that the release lacks: keyed blocks, eviction, engine health, continued and erased turns, and joint commit. The roles in `session` still share one `node` struct of modules.

[session-split.md](session-split.md) later divided those roles into packages.

## Smaller decisions

Each answered one failure of the simulator or of the [independent check](independent-check-of-new-core.md). None was timed by itself.

- **Priorities that take turns.** Admission bounds neither inputs nor the blocks of short turns, so under a strict order they stopped repair and logs indefinitely. Logs now share a class with live blocks, and repair with inputs. They stay separate priorities because a class has one queue for each, or an input would wait behind a whole repair.
- **A standby's log can be evicted.** It was reserved at first, so standbys caused refusals, which they must not. It now goes after all blocks, and counts as reserved from the prepare that needs it.
- **New sessions fill at most half of the memory with logs.** Without that, survivors of a rack's loss were full of logs, and refused next turns for over 90 s.
- **A create whose caller was refused is not billed.** Its swap may still succeed, and the client's retry was then billed beside it. The owner deletes such a session without a usage record.
