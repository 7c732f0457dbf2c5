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
