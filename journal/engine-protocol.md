# The engine protocol

## Problem

A real engine is native code that can abort or hang, so it runs in its own process. The blocks stay in the
node, and a failover must move them into the engine: 98 MB for 8,000 tokens of SmolLM2-135M, in 8,000 blocks of
12,240 bytes. The whole crash may add 150 ms, which leaves about 40 ms for that.

## Who manages the staging memory

| Option | Outcome |
|---|---|
| Share the whole block store | Not built. An earlier measurement showed that a killed process frees a memfd at 110 to 300 ms a GiB, which delays the crash signal. |
| The node pushes blocks into slots after `start` | Not built. It needs a free list and a release message in each direction, and an engine that is busy with another sequence must buffer the blocks or stall the slots. |
| **The engine manages all of it, and asks the node to copy** | Two requests, `read` and `write`. The node keeps no state about the memory and only checks bounds. The Python engine needs 15 lines for both, and an engine skips blocks that it has by not asking. |

## Restore speed

`go test ./engine/remote -run '^$' -bench Restore -cpu 4`, on a shared 32-core Xeon at a load of about 20. The
time is from `start` to the first token and the close, and includes the engine's copy into its own cache, whose
pages are already resident.

| 98 MB in blocks of 12,240 bytes | ms |
|---|---|
| One `copy` in one process: the floor | 19.7 to 20.2 |
| 4 windows of 256 KiB | 46.1 to 47.7 |
| **4 windows of 1 MiB** | 25.6 to 26.4; an earlier set of three runs gave 36 to 42 |
| 4 windows of 4 MiB | 27.0 to 29.1 |

There are three copies, yet the total is 1.3 times one. The node's copy runs in parallel with the engine's, and
the last one reads from the processor's cache. Small windows probably lose to wake-ups; that was not profiled.

The first design had `Blocks.At` return staging memory, valid until the sequence's next event. That deadlocks
an engine that reads blocks of 150 sequences before one emit, as the fake does. `At` therefore copies one block
into a buffer of the sequence. Read-ahead grows with the length of an ascending run, so the fake's random probes
cost one block each.

## Liveness

A plain read deadline would kill a healthy engine whenever the *node* was paused for longer than the timeout. The
node therefore needs five consecutive expired deadlines of a fifth each. The engine declares the timeout, because
a Python thread waits for the interpreter lock: 400 ms in Go, and 1 s in the example. Neither was tuned.

With the fake engine as a process and one short stream on three nodes, the longest gap was 26 ms after a SIGKILL of
the engine and 406 to 408 ms after a SIGSTOP, in three runs of
`go test ./internal/operations/cli -run EngineProcess -v`. The token interval is 25 ms.

## The conformance test

The previous test used 49 tokens of context, below every threshold at which llama.cpp changes kernels (batches
of 32 and 64, contexts of 256). The new one uses 1,100. It relies on blocks, because a token changes only at a
near tie. Its quick form rejects `transformers` in float32 on one thread, on a model of two layers: the first
block with generated tokens differs from its prefilled version. Of four injected kinds of inexactness, the quick
form finds the batch size and the prefill kernel, and only the full form finds a cached prefix and a long context.
