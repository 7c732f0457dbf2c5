# The cost of exporting and copying large blocks

## Problem

An engine with 128 KiB a token exports 13 GB in a prefill of about 5 s, and the buddy needs them by the first token. Copying 2 MiB blocks with TLS
cost 2.0 CPU seconds a GB at both ends, and each end of a connection ran on one thread.

## Export

The node copies each object from the staging memory into a block, and computes the block's checksum. The first version did that in two
parallel passes, and reached 49% of the rate of a plain copy. One core of a busy machine, 2 MiB blocks from DRAM, two runs, measured:

| | GB/s |
|---|---|
| Copy alone | 8.3 to 8.5 |
| Checksum alone; the same from the cache | 13.4 to 13.7; 54 |
| Copy, then the checksum of the destination | 7.1 |
| Pieces of 128 KiB or 16 KiB, each copied and then hashed | 6.2 to 6.5; 5.5 |
| **Copy, then the checksum of the source** | 9.3 to 11.6 |

Pieces were expected to win, because they stay in the L2 cache. They lost, probably because Go copies with non-temporal stores only from 2 MiB on.
Those stores leave the source in the cache and not the destination, so the checksum is that of the source.

With that, `BenchmarkExport` moved 39.4, 39.6 and 46.8 GB/s on 16 threads, which is 72 to 79% of a plain copy on as many. The goal was 80%.
The rest is probably the barrier at the end of each `write`, when only half of the staging memory is ready. A prefill needs 2.6 GB/s, so it stayed.

## Import

The node lists the offsets and sends the tokens. For 6,250 blocks, `BenchmarkMappedRestore` took 3.6 ms from `start` to the engine's answer (mean of 20 on a busy
machine, at most 8.3). A test checks that no page of the block memory is touched. The device's DMA is the roofline, and is not measured here.

## The link

| Option | Assessment |
|---|---|
| Larger buffers around `crypto/tls` | It copies each byte into its record and out of it, and one end of one connection cannot exceed one core's AES. |
| Kernel TLS | The test machine's kernel has no `tls` module. |
| Several connections to a peer | Blocks must arrive in order, and every state of a connection would be multiplied. |
| Encrypt a block once, and store the ciphertext | The engine maps the store and needs plaintext. |
| **One AES-GCM message for each block, with keys from TLS's exporter** | No copy besides the kernel's and the cipher's. Messages are independent, so threads share them. |

The bulk writer also waits for the socket now. Before, it appended what the kernel did not take to a new buffer, which was most of each 2 MiB block.
A peer of protocol 4 gets TLS's records, one system call each; the layer that joined them was deleted.

All further figures were measured on an otherwise idle KVM guest with 32 AMD EPYC vCPUs, over loopback, in three alternating runs. CPU is that of both ends.

| `BenchmarkBulk` | GB/s before | After | CPU s a GB before | After |
|---|---|---|---|---|
| 2 MiB, TLS | 1.04, 1.05, 1.33 | 2.22, 2.28, 2.66 | 1.57, 1.93, 1.98 | 1.31, 1.58, 1.60 |
| 2 MiB, plaintext (only the waiting writer) | 2.16, 2.37, 2.98 | 2.58, 2.98, 3.73 | 0.62, 0.80, 0.80 | 0.51, 0.59, 0.68 |
| 64 KiB, TLS | 1.05, 1.09, 1.28 | 1.43, 1.45, 1.48 | 1.83, 1.99, 2.01 | 1.66, 1.69, 1.74 |
| 4 KiB, TLS | 0.69, 0.71, 0.80 | 0.70, 0.76, 0.78 | 2.57, 2.96, 2.99 | 2.19, 2.27, 2.45 |

A second series of runs tried two more changes to the reader, with 2 MiB and TLS:

| | GB/s | CPU s a GB |
|---|---|---|
| Neither | 2.51, 2.60, 2.80 | 1.33, 1.36, 1.40 |
| **`SO_RCVLOWAT` of 512 KiB while a block arrives** | 2.75, 2.92, 3.13 | 1.24, 1.28, 1.39 |
| The goroutine that reads a block also decrypts it | 2.39, 2.60, 2.70 | 1.31, 1.37, 1.50 |
| Both | 2.55, 2.71, 2.98 | 1.30, 1.41, 1.44 |

Keeping a block on one core was expected to save cache misses, and gained nothing. It was not kept.

The roofline of the rate is the plaintext connection, 3.29 to 3.53 GB/s in those runs, whose sender is one thread in the kernel. TLS reaches 83 to 91% of it.
The roofline of the CPU is that connection's 0.51 plus Go's AES-GCM at about 4 GB/s at each end, together 1.0 (computed). Wider AES instructions
would halve the second part, but Go's library does not use them.

## Blocks in transit

A node requested two blocks at a time from a source. With 2 MiB, that leaves at most two of the four stages busy: encrypt, send, receive and decrypt.
A request for an input's blocks may now take 2 ms of the link budget, which is four such blocks at 400 Gbit/s and changes nothing up to 20.
Repairs keep their smaller window. This change was measured only together with the first table's.

## The whole path

`benchmarks/realsize` has an engine that prefills 100,000 tokens of 128 KiB in 5 s, with TLS at `--link-gbps 400`. The CPU is that of all three nodes,
and includes the export.

| | First token, s | CPU s a GB copied |
|---|---|---|
| TLS's records | 11.47, 11.52, 11.54 | 1.75, 1.75, 1.76 |
| Sealed messages and larger requests | 5.39, 6.05, 6.10; in the second series 5.55, 5.67, 7.72 | 1.54, 1.76, 1.81; 1.60, 1.62, 2.03 |
| With the low-water mark | 5.13, 5.40, 5.94 | 1.47, 1.60, 1.78 |

The guest waited 15 s for its host during the run with 7.72. In the first row the standby had its whole copy by the first token, and in the others 5 GB,
so the export's share of each GB is larger there. The goal of 1.3 holds for the connection alone, and not for this path.

These runs precede the restore limit, so the first token waited for all blocks. With it, on four cores of a busy machine, with
`-pin=false -prefill-rate 10000 -tls=false -- --log-only-standbys`, the longest gap after SIGKILL was 43, 53 and 1,104 ms. In the last, the buddy probably still
lacked up to 1 GB, which the limit permits and the engine prefills again. Small pages made the first token take 18 to 28 s there.

## Summary of the paths

These figures are for 100,000 tokens of 128 KiB and blocks of 2 MiB, without a GPU's part. Unless noted, they are the median and range of three runs on a KVM guest with 32 AMD EPYC vCPUs, over loopback.

| Path | Measured | Roofline | Command |
|---|---|---|---|
| The node's part of a restore, ms | 3.6 (mean of 20 on a busy machine; at most 8.3) | | `go test ./engine/remote -run '^$' -bench MappedRestore` |
| Export on 16 threads, GB/s | 40 (39 to 47) | 55 | The same with `-bench Export -restore-blocks 3000` |
| One connection with TLS, GB/s | 2.9 (2.8 to 3.1) | 3.5 | `go test ./internal/member/transport -run '^$' -bench Bulk` |
| Its CPU at both ends, seconds a GB | 1.28 (1.24 to 1.39) | 1.0 | The same |
| First token after a prefill of 5 s, with TLS at `--link-gbps 400`, s | 5.4 (5.1 to 5.9) | 5 | `go build -o bin/ ./cmd/tandem ./benchmarks/realsize && bin/realsize` |
