# The fake engine on the self-scheduling interface

Figures are from `go test ./engine/fake -run '^$' -bench . -cpu 4`, on a shared 32-core Xeon.

## Restores

A buddy's blocks may lag its tokens. The state used to hold the key of the last block, which is useless for
recomputing that block, so a restore would hash the whole context. A second key would add 32 bytes to every
replicated token. The state instead holds the key of a checkpoint 32 to 63 blocks back. It keeps its 64 bytes, and
a restore within the permitted lag hashes fewer than 64 blocks.

A step of 150 sequences, from `Send` to `emit`, takes 84 µs with 16-byte blocks, and one wake-up.

## Prefill order

| Option | Problem (argued, not measured) |
|---|---|
| First come, first served | A short turn waits 10 s behind a prompt of 100,000 tokens. |
| Round robin | Ten long prompts all finish after 100 s, instead of one every 10 s. |
| Shortest remainder first | A steady load of short turns starves rebuilds. |
| **The same within prompts and within rebuilds, which alternate** | A long prompt starves only while shorter ones use the whole rate. |

## Rendering

| 100,000 tokens in 100 messages | ms |
|---|---|
| User messages | 0.28 to 0.30 |
| Tool results, through `encoding/json` | 1.58 |
| The same, encoded straight into the prompt's buffer | 1.49 |
| The same, with a string encoder that tests 8 bytes at a time | 0.60 to 0.63 |

The guess that copies were the cost was wrong; it was the library's loop over single bytes. A fuzz test keeps
the two encoders equal.

## `fake-agent`

A turn's output is planned from its first token and its parameters, so a restore needs no more state. That alone
would make tool arguments independent of the blocks after the first token, and a kill test through an SDK, which
sees no token IDs, would pass with corrupt blocks. So the last letter of each free string comes from the token
that carries it.

Values are built from a schema's constructive keywords and then validated with `santhosh-tekuri/jsonschema`, with
up to 16 attempts at each level. That covers `oneOf`, `not` and `if` without solving them. Search and validation
share a step budget, because 60 nested `allOf` pairs would otherwise take 2^60 steps. Only required properties are
filled, and words have ten letters, because coding agents really execute the command that they get.
