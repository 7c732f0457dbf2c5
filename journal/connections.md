# Connections and writers

## Problem

In each 25 ms step a node exchanges a small frame and an acknowledgement with every partner,
up to 64 of them, and sends about ten blocks. So the cost of a frame is mostly system calls
and thread wake-ups. The transport is also the crash detector, and it decides how soon a
healed partition is usable.

## Who writes

The state machine has no goroutine of its own. The goroutine that read a frame calls it under
a mutex (`internal/member/driver`), and the resulting frames are written on that goroutine with one
non-blocking system call (`internal/member/socket`). Blocks are too large to write under the mutex.
They go to a writer goroutine that exists only while its queue is not empty.

`go test -run '^$' -bench Step -benchtime 100x -cpu 4 ./internal/member/transport` sends each of 16
peers a 300 B frame, which is echoed, and some blocks, and then sleeps 5 ms. The figures are
measured CPU µs for one peer and step, both ends together: median (worst) of five alternating
runs. Each row changes one thing. The 32-core VM had a load average near 40 from other work,
so compare rows and do not trust absolute values.

| Frames only | Plaintext | TLS |
|---|---|---|
| Direct write (chosen) | 98 (101) | 107 (115) |
| Channel to a writer goroutine for each connection | 106 (113) | 122 (135) |
| Direct write through `Syscall` instead of `RawSyscall` | 99 (106) | 106 (112) |

| Frames and blocks | 4 × 64 KiB | 64 × 1 KiB | 4 × 64 KiB, TLS | 64 × 1 KiB, TLS |
|---|---|---|---|---|
| Batches of up to 256 KiB (chosen) | 261 (284) | 291 (301) | 548 (565) | 481 (513) |
| One block for each write and delivery | 292 (302) | 733 (742) | 514 (557) | 840 (913) |
| Batches, but one write for each TLS record | | | 630 (718) | 1,086 (1,095) |

| `GOMAXPROCS`, plaintext | 1 | 2 | 4 | 32 |
|---|---|---|---|---|
| Frames only | 53 (58) | 72 (79) | 98 (101) | 302 (365) |
| With 4 × 64 KiB | 203 (283) | 234 (253) | 261 (284) | 613 (686) |

Three guesses were wrong.

- Avoiding the writer goroutine was expected to be the large gain. It is 8 to 12%. The number
  of scheduler threads matters several times more, presumably because idle ones spin after
  every wake-up.
- Bypassing the scheduler for writes alone gains nothing; see the next section.
- Batching does not help large blocks under TLS. It stays because it roughly halves the cost
  of small ones.

## Raw system calls

`RawSyscall` was about to be removed when a variant that also used it for reads measured lower
on a real cluster. The likely cause: one ordinary system call is enough to wake the runtime's
monitor thread, which then polls. The table has measured CPU µs for each token, from
`GOMAXPROCS=2 tandem bench --nodes 4 --streams 400 --max-tokens 400 --block-size 4096
--instant-prompts --duration 5s`, in three alternating runs at a load average near 100.

| | Gateway | Nodes |
|---|---|---|
| Ordinary system calls | 23.8, 24.6, 21.6 | 45.1, 46.2, 33.4 |
| Raw writes | 24.3, 24.6, 25.1 | 43.2, 44.4, 37.5 |
| Raw reads and writes (chosen) | 20.9, 21.4, 18.6 | 42.3, 42.5, 33.2 |

The gateway gained about 3 µs in every run. The nodes' gain is within the noise; their block
connections still make ordinary calls.

## Recovery from a partition

TCP doubles its retransmission interval, so a connection stays silent after a partition for
up to as long as the partition lasted. Two transports in a network namespace sent a frame
every 25 ms while nftables dropped all packets. The table has the measured time from the
removal of that rule until frames arrived in both directions, one run each.

| Partition, s | 0.5 | 1.6 | 2.6 | 4 | 8 | 14 |
|---|---|---|---|---|---|---|
| Kernel defaults, s | 0.41 | 1.47 | 0.96 | 3.35 | 5.18 | 12.49 |
| `TCP_USER_TIMEOUT` of 2.5 s, then dials with a 1 s timeout, s | 0.43 | 1.12 | 0.13 | 0.03 | 0.03 | 0.13 |

## Decisions made by reasoning, without a measurement

- **Simultaneous dials.** Both sides keep the connection that the lower member ID dialed. That
  rule alone would prefer a dead connection to the peer's redial, so it applies only to
  connections established within a second of each other. Otherwise the newer one wins.
- **A third handshake message.** While a process is frozen, the kernel still accepts
  connections for it, and their dialers time out. With a two-message handshake the woken
  process would take each of them for new and retire a working connection.
- **A checked frame size.** A checksum over the content does not catch a corrupt size in time:
  the reader would wait for up to 64 MiB of heartbeats. The size is followed by its complement.
- **Goodbye records.** An end of file must trigger a redial, because a refused redial is how a
  crash is detected. So a deliberate disconnect is announced, and a process exit is not.
