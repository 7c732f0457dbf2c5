# A group of tokens is saved with one Append

## Problem

A driver continues only after a whole chunk, but a log could end at any token. [The first design](upstream-engine.md) put a chunk's output on its first token, and the remaining tokens into each token's state. A turn then ended with `restore_failed` if its node failed inside a chunk with over 64 KiB of output, or early in one of over 100 tokens.

Reading the code showed a worse case without any fault. SGLang's driver saves a tool call's tokens without output, and releases the whole call with the last one. A token carries 64 KiB, so a larger call failed on every server.

## Options

They were compared by reasoning.

| Option | Result |
|---|---|
| A state of 4 KiB | Still bounded, at 1,000 tokens, and the link budget reserves the largest state for every token |
| No limit on a token's text | Solves only the first case, and every reader must take events of megabytes |
| Hold everything after a large chunk until the turn ends | A server that merges its events during a stall would stop the stream |
| **`Event.Preceding`: the node appends a group at once** | Chosen |

The first design had rejected this as a change of `Append` and of the takeover. That guess was wrong. A follower already continues only from a whole checkpoint, and fetches a large one itself, as it does an input. So the runner needs only a loop, and only a group's first token must be within the sequence's limit. The encoding of a chunk's rest is deleted, and the declared state fell from 472 bytes to 64.

After 256 tokens without output, further ones wait for the output and join its group. A failover generates those again. Holding all such tokens would be simpler, but would discard more work.

## Tests

`TestLastTokenReleasesLargeOutput`, `TestTurnContinuesAroundLargeChunk`, `TestGroupIsAppendedAtOnce`, and on a cluster `TestLargeGroupsSurviveNodeCrash`, whose groups have about 2,700 tokens.
