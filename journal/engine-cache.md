# Reserving an engine's cache and restore time

## Problem

Admission reserved slots, host memory and link for a takeover. vLLM has two more limits. Its KV cache is shared by all sequences, so a buddy with a free slot could leave a stream waiting for minutes. And a takeover copies the context into that cache: 13 GB for 100,000 tokens of an 8B model.

## Admission

| Option | Result |
|---|---|
| Lower `max_sequences` to the cache divided by the longest context | No new code, but 450,000 tokens of cache would hold three streams of a 131,072-token model. Rejected. |
| Count only the present context | Admits the most, but growing turns then take the reserve. Rejected. |
| Count the context and the growth that memory already reserves | Chosen. The buddy learns that growth from `Reserve`, so no message changes. A turn without `max_tokens` counts 8,192 tokens, which admits fewer short chats than vLLM alone would run. |

The restore limit uses the same count. Its rate is a flag: a measurement at start-up would vary with the machine's load, and admission with it. Both limits lower `Load.FreeBlocks`, which gateways and planners already use to avoid full nodes, so placement needed no new field. Rebalancing still counts turns, and does not restore a cache reserve that a takeover has used.

The starting design had a "waiting" event, so that a preempted sequence would not look stalled. It is not needed: the node's progress timeout covers the whole engine, and an engine with a waiting sequence is either computing another or can evict a paused one.

## Copy rate

`BenchmarkLargeRestore`, on 6 cores of a busy 32-core machine. The test engine divides the staging memory as the adapter does. With 13 GB, it restored 14.9 and 15.3 GB/s, where one parallel copy reached 37 and 42 GB/s. Another stream, which exported a block with each token, waited at most 8.7 ms.

That misses the goal of 70%. Each byte is copied twice, so the limit is 50% unless the staging memory stays in the processor's cache. An attempt at that, with 3 GB and one run of five restores each:

| Staging memory | GB/s | With copies of 256 KiB, which avoid non-temporal stores | Longest delay of a token, ms |
|---|---|---|---|
| 16 MiB | 8.3 | 7.8 | 2 |
| 32 MiB | 10.8 | 9.9 | 3 |
| 128 MiB (the default) | 17.6 | 13.2 | 5 |
| 512 MiB | 20.6 | 17.1 | 21 |

**Wrong guess:** small windows would be faster. The node copies one request at a time and divides it by blocks, so a window of one block gets one thread. Large windows delay exports, because the protocol promises copies in order.

Only mapping the node's block store into the engine would remove a copy. It was not built: an engine could then corrupt other sessions' blocks, and a GPU would need all of `--memory` pinned. On a GPU the second copy is DMA.
