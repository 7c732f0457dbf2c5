# Images

Computer-use agents could not see their screenshots: the gateway replaced each image by a note. An image has to survive a failover, a rebuild and the loss of the cluster, and two images with equal placeholders must never share blocks. The protocol was about to be released, so the design had to change little of it.

## Where the digest goes

| Option | Outcome |
|---|---|
| Mix digests into the key chain, at the image's position | Not built. Each place that compares tokens would need them too: block keys, the patch of a context, the check of a continuation and the store's compaction. |
| **Make the placeholder's tokens depend on the digest** | Chosen. All those places stay as they are. The engine restores the real placeholder at a start, and can keep an image's grid in the same tokens. |

A block that ends at an image's first token covers only 31 bits of the digest. Two images of one tenant, after the same prefix, therefore share that one block with a probability of 2⁻³¹ (computed). Each further token adds 31 bits.

## Where the bytes go

| Option | Outcome |
|---|---|
| In the context, 4 bytes a token | Not built. A screenshot of 500 kB would get blocks for 125,000 tokens. |
| A new kind of log entry | Not built. It needs a new payload field, rules for erasure and compaction, and a way for gateways to read it. |
| In the turn's parameters | The first plan. A stored response also keeps its items in the turn's source, so each file would be in the log twice, and 100 screenshots of 300 kB would exceed its 60 MiB. |
| **In the turn's source, with a list of ranges after the parameters** | Chosen. The log already stores only what a source adds to the previous turn's, and the store already erases it. A stored item's file is used where it is. |

The list follows the parameters' JSON text after a zero byte. A node of 369a5d5 refuses that as malformed, so it cannot drop an image silently, even if it joins after the gateway's check.

A start passes slices of the log to the engine. An engine process gets only digests, and asks for the files that it lacks, because 48 MiB in one message would delay the other sequences' messages.

## Wrong guesses

- The body limit was first raised to 72 MiB for every route. That also tripled what a JSON parser could be given as text, so the 25 MiB stay, and only images may exceed them.
- An image that a summary had replaced was never loaded, and so was taken for one that the model could not see. Only the images that remain are now checked.
- With `n` choices, each copied all files. They now share one source.

## Measurements

Four nodes with the fake engine and `--instant-prompts`, the gateway and the client shared 3 cores of a host with a load average of about 100. The files were incompressible PNGs, and new in each run. Times are ms to the first token, including the upload, as the range of 9 runs: 3 in each API. The resent history has one more image, and all earlier tokens were cached. The last column is the longest gap of 8 other streams at 40 tokens a second, which was 32 ms without images.

| Images | First request | Resent | Other streams |
|---|---|---|---|
| 1 of 50 kB | 9–20 | 5–14 | 32 |
| 1 of 5 MB | 104–174 | 39–94 | 38 |
| 100 of 100 kB | 273–364 | 91–143 | 51 |
| 100 of 500 kB | 1,274–1,705 | 310–788 | 93 |

Two copies of 50 MB take 0.8 s of the default link budget (computed), which is most of the largest first request.

With 100 images of 500 kB, the owner's SIGKILL paused the stream for 44 to 49 ms, in one run for each API. With `--protection log` it took 2,977 to 2,992 ms, of which the prefill of 27,500 tokens is 2,750. All six outputs equalled an uninterrupted run's. After SIGKILL of the whole cluster, that history continued from a `file://` store in 4.0 s, with the same answer.
