# Groups, snapshots and shared block memory in the engine protocol

## Problem

Version 1 of the protocol has one list of blocks, which the node copies through the staging memory. Current models also keep windows and
recurrent state, which version 1 cannot describe. And a restore of 100,000 tokens of 128 KiB took 1.4 to 1.6 s in the node alone
(measured at 369a5d5 with a mock engine), against a goal of 0.6 s for the whole pause.

## Who may write the block memory

The engine has to map the node's blocks for a restore to be one DMA. A faulty engine must not corrupt another session's copy unnoticed.

| Option | Export | Restore of 13 GB | A stray write |
|---|---|---|---|
| Writable, no check | Checksum only | No work | Wrong tokens in another session |
| Writable, checksums at the restore | Checksum only | 0.97 CPU s, or 120 ms on 8 threads (computed from 13.5 GB/s a core, measured) | Noticed, and costs a rebuild |
| Writable, checksums behind the first tokens | Checksum only | No delay | Noticed after wrong tokens were delivered |
| **Read-only; exports through the staging memory** | A copy and a checksum | No work | Impossible |

The last was chosen. Its price is one copy in the export, which overlaps the prefill. The engine inherits a descriptor that was opened
`O_RDONLY`, of a file with mode 0400. `F_SEAL_FUTURE_WRITE` would also stop an engine that runs as root and reopens the file, but it forbids
punching holes, so the node could never return memory. The threat is a bug, not an attacker with the node's own user ID.

CUDA documents `cudaHostRegisterReadOnly` for such a mapping. The tests of this protocol use no GPU.

## No offers

The first plan had a round trip for each object: the engine offers it, and the node answers with an offset or a refusal. vLLM chooses a
destination synchronously inside its scheduler, and offers recurrent state only once, so it would have needed a pool of slots in
advance. The staging memory is that pool. The node sends a schedule with `start`, and the engine decides locally what to export.
Objects need no keys either: a group and an index name them, and the node already keys blocks by their tokens.

Data parallelism needs no field. The engine knows its ranks' caches better than the node, selects the rank, and declares the sum.

## One block size

The plan was a store with objects of several sizes. A pinned region cannot give each size its own address range, and in one range the
small objects of many sessions would leave no 450 MB gap although the ledger counts enough bytes. So the store keeps one size. The full
groups' objects are packed into a block, and another object takes as many blocks as it needs. The waste is the tail of each such object,
for a bounded number of objects a session. The tail is zeroed, because it is copied to other nodes. Transfers, the disk cache and
trimming needed no change for sizes.

`executor/sequencememory` assembles blocks and snapshots, for the node and for `check-engine`. Groups are not in step in vLLM, and with a
drafter an object can precede its tokens. It therefore publishes a block once all its objects and tokens are there, and a snapshot once a
token follows it. That also removed the fake engine's rule of ending a batch before a block's last token, which split 3 of 16 steps of three.

## Pages of a memfd

Most kernels have `shmem_enabled=never`, so a memfd gets 4 KiB pages whatever `MADV_HUGEPAGE` says. Measured with a throwaway program on
2 GiB, three runs or more on a busy VM, in CPU seconds a GB:

| Memory | First fill | Refill | Free |
|---|---|---|---|
| Anonymous, huge pages | 0.10 to 0.27 | 0.07 to 0.09 | 0.005 |
| memfd, 4 KiB pages | 0.96 to 1.07 | 0.11 to 0.14 | 0.37 to 0.48 |
| The same after `MADV_POPULATE_WRITE` | 0.78 to 1.0 | 0.11 to 0.13 | 0.41 to 0.48 |
| memfd, `MADV_COLLAPSE` of each 2 MiB | 0.21 to 0.49 | 0.06 to 0.08 | 0.007 |

First fills of huge pages that the hypervisor had not backed yet took 1.1 to 2.2, which at first made the collapse look useless.

So engines of version 1 and those in the node's process keep anonymous memory. `MADV_COLLAPSE` works through the engine's read-only
mapping, and an engine that pins does it beforehand. The node's first writes then cost 0.08 to 0.11, against 0.51 to 0.58. The node does not
collapse pages for an engine that does not pin: the call drains the page lists of every CPU, and would run serially in the allocator.

The companion process needed no change, because the shared mapping keeps the file alive. With 2 GiB in a memfd, a killed process's
connection broke after 0.5 ms with it, and after 901 ms without (medians of three, measured).

## Checking an inexact engine

`check-engine` compares an exact engine's snapshots bit for bit. GPU engines are inexact, and for them version 1's suite compared nothing.
Two checks need no exactness:

- More than half of the restores must continue with the uninterrupted turn's next token. Sampling noise depends on seed and position, so
  rounding rarely changes that token. A tiny random model whose logits hardly depend on its state passes this with any state.
- A zeroed snapshot must change a token, a block or a later snapshot. It zeroes all groups at once, because one compressor state of
  DeepSeek-V4 had no effect in a prototype.

The tests inject seven faults into the fake hybrid engine, and each is rejected whether the engine claims exactness or not.
