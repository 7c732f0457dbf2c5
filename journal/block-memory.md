# Block memory

> **Partly replaced** by [crash-notification.md](crash-notification.md): the size of memory no longer delays the detection of a crash.

## Problem

A full node holds about 120 GB of blocks. On the Go heap, the collector's headroom would
double that. Three things were expected of the store: resident memory within 1.10 times
the bytes held, a return to the idle level after sessions end, and little CPU for each
block. A fourth turned out to matter most. Linux frees a killed process's pages before it
closes its sockets, so the page size decides how soon a buddy learns of a crash.

## Design

`internal/node/blockstore` maps the whole capacity once, with `MADV_HUGEPAGE`. Reference counts
and a bitmap are in a second mapping, so they too are resident only where used. A process
with an empty store of 400 GiB had 4 MiB resident (measured).

Freed blocks go on a stack and are reused first. Every 4 s, the blocks that stayed on the
stack for the whole period become vacant, and each 2 MiB page with only vacant blocks is
returned. Vacant blocks are allocated lowest address first.

## Measurements

A throwaway program filled 4 GiB of 64 KiB blocks, freed and refilled them, connected to
its parent and was killed. The parent timed SIGKILL to end of file. Three runs of each row,
alternating, on a 32-core VM that was busy with other work. All figures are measured.

| Memory | First fill, CPU s/GB | Refill, CPU s/GB | SIGKILL to socket close, ms |
|---|---|---|---|
| 4 KiB pages | 0.51, 0.63, 0.65 | 0.07 to 0.09 | 720, 720, 765 |
| Huge pages | 0.28, 0.42, 1.58 | 0.08 to 0.10 | 26, 33, 36 |
| Huge pages, every second block returned and then refilled | 0.07, 0.08, 0.11 | 0.59 to 0.71 | 411, 452, 482 |

The first fill with huge pages varies twentyfold for the same code. The cheap runs directly
followed the exit of a process that had used huge pages, so the expensive ones probably
include the hypervisor's faults.

Resident memory was 4,104 MiB for 4,096 MiB of blocks.

## A wrong first version

Sessions that generate together interleave their blocks, so the end of one session frees no
whole huge page. To hold the 1.10 ratio at all times, the first `Trim` returned single
blocks. It met that goal: 2,118 MiB resident for 2,048 MiB held, after freeing every second
block.

The third row shows the price. Returning part of a huge page splits it, and it stays split
when it is refilled. A node with ordinary session churn would have drifted toward the first
row, where the reset arrives after the 200 ms suspicion timeout and a crash is detected no
faster than a cutoff. The pause ranks above memory, so the commit "Return block memory only
in whole huge pages" replaced that version.

On a six-node cluster with 500 streams, one node had 37 MB resident when idle, 250 MB while it
held 205 MB of blocks, and 45 MB nine seconds after the sessions ended (measured, one run).

## What remains

- After some sessions end and others continue, resident memory can stay near its earlier
  peak until the free blocks are reused. It does not grow past that peak while any are free.
- Even huge pages cost about 8 ms for each GiB at exit. Above roughly 25 GiB a node's
  sockets close after the suspicion timeout (computed), so its crash pauses streams as long
  as a silent cutoff does. Without transparent huge pages that point is near 1 GiB.
