# Client writes

> **Partly replaced** by [truncated-streams.md](truncated-streams.md): an HTTP/1.0 request that may come from nginx gets chunks.

## Problem

Every token ends in one write to a client's socket, and a gateway carries up to 15,000 streams at
40 tokens a second. That write is the largest CPU cost of a token. A stream may also take at most
16 KiB of gateway memory, and a handler that stays inside net/http keeps two goroutines and its
buffers for as long as it streams.

## Options

All figures in this table are measured with `BenchmarkTokenWrites` in `internal/gateway/httpstream`:
4,800 loopback streams at 40 tokens a second, `GOMAXPROCS=6`, the client in another process, three
alternating runs of 2 s, on a shared 32-core VM at a load average near 20. Cells are the server's
CPU microseconds for each token, median (worst). A batch is the number of tokens that arrive
together: 150 if a node sends all its streams to one gateway, about 8 if it serves many. Memory is
live heap and stacks.

| Design | Batch 150 | Batch 8 | KiB a stream |
|---|---|---|---|
| 1. net/http handler, channel, `Flush` | 17.2 (18.2) | 19.0 (19.6) | 24.0 |
| 2. Hijack, non-blocking writes, one writer woken for each stream | 15.5 (15.8) | 17.8 (18.0) | 3.5 |
| 3. As 2, one writer woken for each 64 streams, 16 dequeued at once (**chosen**) | 14.1 (14.4) | 14.4 (14.6) | 3.5 |
| 4. As 3, the goroutine that received the batch writes 64 streams itself | 13.6 (14.3) | 13.4 (15.0) | 3.5 |
| 1 with TLS | 18.5 (19.3) | | 32.7 |
| 3 with TLS | 15.9 (16.3) | | 12.0 |

The guess was that leaving net/http would bring most of the CPU gain. By itself (1 to 2) it brought
all of the memory gain but only 6 to 10% of the CPU. Waking fewer writers (2 to 3) brought another
9% with large batches and 19% with small ones. In a profile of design 3, system calls take 75% of
the time, so at most a quarter is left to gain with one write for each token.

Design 4 gained 4 to 7%, and its runs overlap those of design 3. It was tried only as a patch to the
benchmark. It would also keep a node's connection unread during the writes, so it was not built.

## The chosen design

- The router's handler only appends the event, in its log encoding of about 11 bytes, to the call's
  queue. Formatting happens on the writer, so no API encoder runs under the router's lock.
- Writers share one queue instead of owning fixed shards. With shards, a batch of 8 streams would
  wake up to 8 writers.
- Each stream keeps one new goroutine, blocked in a one-byte read. It detects a disconnect while no
  token flows. After the stream, the same read waits for the next request, and only then does the
  connection return to net/http. Returning it at once would put an idle connection under the 10 s
  header timeout of a new one, and clients would race that close with their next POST.
- When the kernel does not take a whole write, the call is paused. It resumes by event ID once the
  socket and the queue are both empty. A write is about 32 KiB at most, and the send buffer is fixed,
  so a client that stops reading costs a bounded amount in the kernel too.
- An HTTP/1.0 body has no framing, so a killed gateway would look like a finished response. Such
  streams set `SO_LINGER` to 0 until their last event, which turns any earlier close into a reset.

## In the whole gateway

Measured with `tandem bench` (16-byte blocks, one run each, resident memory, the machine at a load
average above 100):

| Streams | Prompt tokens | Clients | KiB a stream |
|---|---|---|---|
| 4,000 | 128 | HTTP | 11.0 |
| 3,000 | 10,000 | HTTP | 15.1 |
| 3,000 | 128 | HTTPS | 24.3 |
| 3,000 | 10,000 | HTTPS | 44.0, 53.5, and 68.7 in a run that failed |

In the failed run, requests timed out for about 8 s, also at the directory, and 600 streams had to
resume. It did not recur in the two other runs, and its cause was not found.

HTTPS misses the 16 KiB goal. The growth with the prompt is probably `crypto/tls`, which keeps an
input buffer at least as large as the largest record that it has received and has no call to release
it. Terminating TLS in a proxy avoids the cost on the gateway.

In the first run, receiving and routing frames took 10% of the gateway's CPU, or 1.3 µs for each
token, most of it under the router's lock. At 600,000 tokens a second that is 0.8 of one core
(computed), so that lock is the next limit of a single gateway.

## Slow streams

A stream that is silent for 250 ms gets a goroutine that waits for a disconnect. Each token ended it, so a slow model started one for each token.
It now ends only after 2 s without such a silence. The gain was not timed.
