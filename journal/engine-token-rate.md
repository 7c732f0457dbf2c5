# The token rate of a real engine

## Problem

`--token-rate` paced every engine, by default at 40 tokens a second, and admission divided the link budget by the same figure. An engine that needed 0.015 s for 400 tokens took 9.98 s (measured by an independent, model-run check). With `--token-rate 0`, admission ignored the link.

## Decision

Only an engine that declares `needs_pacing` is paced. A declaration passes through wrappers and the engine protocol, which a test of the engine's type would not. For any other engine, the node measures tokens per second of time in which a sequence was allowed to generate, with a half-life of one second.

| Option | Outcome |
|---|---|
| Count the delivered tokens | Not built. A saturated link lowers that rate, so it would admit more streams the fuller the link is. |
| Keep the last rate while idle | Not built. After one fast stream, a node could refuse everything and never measure again. |
| Pace streams at their share of the link | Not built. Pacing grants two tokens a round trip, which slows an engine with steps of several. |
| **Decay to 40 tokens a second, and always admit one stream** | An idle node admits what it did before. On a simulated link for over 20 streams at that rate, an engine of 200 tokens a second gets at most six (`TestLinkIsSizedByTheEnginesRate`). |

A burst on an idle node can admit more than the link carries at the engine's speed. New blocks normally precede inputs and repairs, which those streams would starve. So while a node's streams exceed its budget, their blocks get the priority of inputs, as those of the unpaced fake engine do. Ten simultaneous streams on three nodes with that link and engine all got their first token within 2.8 s, and paused for at most 0.35 s through a node's crash (measured once, on a busy machine).

## Costs and what is unknown

- A faster engine admits fewer streams on the same link. At 128 KiB a token, 10 Gbit/s carries about 18 streams at 40 tokens a second and 4 at 150 (computed).
- A node judges its incoming blocks by its own engine's rate, so it assumes that its peers are equally fast.
- The simulator's engine is paced, so only tests with real processes cover this. No GPU has run it.
- The tests with random llama.cpp weights depended on pacing, because their turns would end before a fault. They now wrap the engine to declare it.
