# A node used up to 1.5 times `--memory`

**Found by** an independent model-run check of replication and admission, without any fault.

## Identical streams

Repeating one request made a node with `--memory 512MiB` use 690 MiB. The index stores equal blocks once, but each sequence keeps the copy that its engine wrote until the turn ends.

Those copies now count as reserved and as used. Replacing them by the shared block was rejected, because an engine may read its blocks until the sequence closes. The cost is that such turns evict idle blocks earlier. The test is `TestIdenticalTurnsStayWithinMemory`.

## Idle sessions

120,000 sessions of one token made such a node use 777 MiB. Each counted as 1.8 KB. With 16,000 and 32,000 sessions on three nodes, each took 3.2 KB of live heap, and 3.7 KB with fragmentation.

A session now counts 3,840 bytes and three copies of the engine's state, besides its log. Its charge against a tenant's quota is unchanged. The cost is that a node admits under half as many tiny sessions. The test is `TestLogBytesCoverTheHeapOfIdleSessions`, which measures buddies only.

One of two runs then still reached 642 MiB. Logs had displaced blocks, but the store returned only huge pages without any block. It now also returns small pages, once logs and the store's used range together exceed `--memory` by 5%. The cost is that the split pages delay the detection of such a node's crash, by over 100 ms for each GiB, up to the timeout for a silent peer. The test is `TestTrimFragmentsReleasesScatteredBlocksAboveTheLimit`.
