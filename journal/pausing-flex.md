# Pausing flex turns

## Problem

The [queue](queue.md) lets a higher tier go first, but only when a turn ends. In a cluster full of long `flex` turns, that can take minutes.

## Design

A higher tier is admitted to slots, the link and the engine's cache as if no flex turn existed. At each tick, an owner closes the sequences of the flex turns that no longer fit, and reopens those that do, from their blocks. The longest contexts keep running, because their import takes longest.

No log or record says that a turn is paused. After a failover or a drain, the next owner decides again from its own load, so neither needed a change. A flex turn may use the slots that are reserved for a takeover, because that would pause it too. A turn resumes only 250 ms after it last did not fit, since a higher tier often takes the slot again at once.

## Options

| Option | Result |
|---|---|
| Order in the queue alone | In all six cases of `TestPriorityPausesFlex`, priority turns have no token after a second (simulated). |
| Admit the higher tier, and pause nothing | All six have turns that wait over 3 s for the engine (simulated). |
| Flex turns may fill the memory | A pause frees none. Beside 16 flex turns, a default turn did not start (simulated). They now leave a quarter of the memory and of the restore limit. |
| Drop a paused turn's blocks | Not built. It frees memory, but costs a prefill. |
| A log entry for each pause | Not built. The priority turn would wait for a commit, and nodes of 369a5d5 could not read the log. |

## What was wrong

A follower did not admit a reservation again when only its tier changed from `flex` to `default`. Seed 203 of `TestSeedsWithQueue` found that. A buddy that kept a reservation across an epoch also lost its tier, so a flex turn counted as a default one, beyond the takeover reserve. An independent model-run sweep found that in one of 1,500 seeds.

## Results

Measured by `benchmarks/queueing.py` on three cores, with the fake engine and instant prefill. 60 flex turns fill 48 slots, 24 priority turns follow, and then a node is killed.

| | Priority turns completed | Their latest first token | Flex turns completed |
|---|---|---|---|
| 69971ea, three runs | 0 | | 43 to 45 |
| 100 input tokens, three runs | 24 | 0.128, 0.152, 0.158 s | 60 |
| 20,000, one run | 24 | 0.210 s | 60 |
| 100,000, one run | 24 | 0.323 s | 60 |

Flex turns were paused for up to 4.0 s, and each text equalled that of an idle cluster. Pausing was not measured with a real engine.

## Limits

A hybrid model computes its recurrent state again from the last snapshot. Where memory or restore time is the limit, higher tiers get only the last quarter at once. Nodes of 369a5d5 pause nothing.
