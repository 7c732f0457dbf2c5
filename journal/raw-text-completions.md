# Raw text completions

## Problem

`/v1/completions` treated its prompt like a message, so no control token could be spelled. With SmolLM2, a prompt in the model's own template had 52 tokens instead of 24, and the model repeated its tags (measured). Token IDs were refused. In the other direction, engines parsed the reasoning out, and the gateway and the log guessed its tags back, [wrongly if it was empty](bug-empty-reasoning-skips-stop.md).

## Decision

One flag, `is_raw`, covers both directions: the engine tokenizes control tokens or takes IDs, and does not parse its output. The session API and messages stay plain text. Engines validate IDs while they render, so a bad one is a 400 and reaches no sequence.

| Option for telling engines | Outcome |
|---|---|
| A member of `parameters` | Not built. The protocol tells engines to refuse unknown parameters, and the Python example did, so every text completion would have failed on an earlier engine. |
| A new protocol version | Not built. It would have stopped those engines from starting. |
| **Fields of `render` and `start`, and `supports_raw` in `hello`** | Earlier engines ignore the fields, and the gateway knows that they do. |

| Option while a node of the model lacks the feature | Outcome |
|---|---|
| Refuse all text completions | Not built. It fails a rolling upgrade under load, and earlier engines for ever. |
| Refuse texts with control tokens | Impossible: only the engine knows them. |
| Route to the capable nodes | Not built. The first upgraded node would get all text completions, and a failover could still reach another. |
| **Refuse IDs, and announce `prompt.control_tokens` as ignored** | Checked with nodes and with an engine of 369a5d5. |

The request's form reuses the CBOR key of the former reasoning tags, with new values. A node of 369a5d5 therefore still recognizes a text completion, and accepts its large `max_tokens`.

## Costs

- An engine without the feature now returns the reasoning of a text completion without tags, and no stop string applies inside it.
- The gateway checks the model's nodes when it accepts a request. If the first node of 369a5d5 joins while a prompt of IDs is still being routed, that node reads the IDs as text. Rolling gateways back first excludes this.
