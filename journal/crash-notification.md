# Crash notification

## Problem

Linux frees a dying process's memory before it closes its files. A node with 26 GiB kept its
sockets open for 155 to 192 ms with huge pages, and 3.2 to 4.0 s without. Peers learn of a crash
from a broken connection and a refused redial, so that time was part of every pause.

All figures are measured on a 32-core virtual machine that ran other work.

## Options

1. **A child with copies of the sockets shuts them down** when its parent dies. Not built: killed
   together with the parent, it never runs.
2. **A child is the only holder of one more connection to each peer.** Not built. It survives a
   joint kill, but a peer cannot tell that from the death of the child alone without a timeout. It
   also needs descriptor passing and half as many connections again.
3. **A child shares the address space and no files** (`clone` with `CLONE_VM`). The parent is then
   not the last user of its memory, so its exit goes straight to closing files. Chosen: it changes
   no protocol, cannot give a false alarm, works through TLS and proxies, and frees the ports for a
   restart. It costs 20 lines of assembly for each architecture, because the child cannot run Go,
   and `ps` shows the memory twice.

`go test ./internal/member/companion -run NONE -bench Crash -benchtime 3x -memory 20000000000`,
with ordinary pages, median (worst) until a connection breaks:

| Killed | 20 GB, 3 runs | 0.5 GB, 30 runs |
|---|---|---|
| Process without a companion | 1,221 (1,549) ms | 62 (75) ms |
| Process | 0.27 (0.31) | 0.42 (0.61) |
| Process group | 0.26 (0.38) | 0.42 (0.88) |
| Both processes | 0.20 (0.26) | 0.34 (0.64) |

As process 1 of a PID namespace, with 2 GB, five kills took 0.2 to 0.3 ms.

End to end, with 4 nodes and 16 contexts of 100,000 tokens (4 to 6 GB a node), the whole pause was
as follows. Each cell has two or three kills at a load average over 60, so they are rough.

| Median (worst), ms | Process | Process group |
|---|---|---|
| 4db5984 | 122 (292) | 119 (155) |
| Without the companion | 179 (728) | 67 (69) |
| With it | 49 (64) | 54 (60) |

## When both are killed

The companion has its own process group, and a container whose process 1 is the member kills the
rest only after that has exited. But the kill of a cgroup hits both, and whichever exits last frees
the memory. A throwaway C program with 15 threads and 512 MiB signalled the companion first, which
is the worse order. The table counts the late closes in 30 kills.

| Delay of the companion | All cores | 4 cores shared with 3 busy loops |
|---|---|---|
| Own process group, so not killed | 0 | 0 |
| None | 28 | 29 |
| Stopped at its exit by `ptrace` | 14 | 22 |
| 64 threads | 9 | 8 |
| Last reference to an inotify descriptor | 9 | 4 |
| **64 threads on one CPU** | 0 | 19 |
| The same, with page faults in robust futex lists | 0 | 16 |

- **Wrong guess: closing an inotify descriptor always waits for a grace period.** It took under
  0.4 ms in 11 of 30 closes, and up to 23 ms otherwise.
- **A wrong measurement:** at first, even a process without a companion closed its socket in 0.5 ms
  in half the runs. That ended with 200 ms instead of 30 between its last new thread and the kill.
- With the member signalled first, the worst of 50 kills took 38 ms with one thread, and 1.6, 1.2
  and 0.6 ms with 16, 32 and 64 on one CPU. The tables used 64; the code has 32.

A joint kill on saturated CPUs is therefore still often late. It is then detected as a
[silence](second-observer.md). The arm64 assembly had run only under QEMU, without `CLONE_VM`. A mistake in it
could corrupt the member's memory, so it was deleted. On arm64, silence reveals a crash after about 120 ms.

## One peer was 200 ms late

Twice in earlier benchmarks, one peer noticed a kill only by its timeout. A throwaway program killed
a listener with 24 connections 1,500 times, and redialed each at its break. Of 36,000 redials, 29,443
were refused, 6,556 were reset and then refused, and **one got no answer to its SYN**. The transport
waited a second for such a dial. That gives exactly the symptom, but it is rarer than in the
benchmarks, so there may be another cause. A redial after a break now starts with a timeout of 5 ms,
which doubles (`TestRefusalFollowsDroppedSYN`).
