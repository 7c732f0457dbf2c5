# A disk for evicted blocks

## Problem

An idle context that a node has evicted is computed again at its next turn. With 100,000 tokens that took 10.0 s
(measured), and the buddy then fetched the 410 MB again.

The targets: a node keeps five times its memory; a context of 100,000 tokens resumes within twice the disk's time to
read it; disk traffic adds at most 5 ms to the p99.9 gap of other streams; a bad disk costs only time.

## Design

These options were weighed on paper. Only the chosen ones were built.

**When to write.**

| Option | Outcome |
|---|---|
| At eviction | A turn reserves all its blocks at its start, so one resume evicts 410 MB in one step. Either they keep their memory until they are written, or they are dropped, or the read waits for the write. At the 640 MB/s and 960 MB/s that `dd` measured, waiting takes 2.5 times the read (computed). |
| When a session becomes idle | The next turn of another session can evict it a millisecond later. |
| As blocks appear, once memory is half full | Chosen. An eviction then only drops blocks. Whatever is unwritten at that time gets at most 32 jobs, 64 MiB. |

The price: the disk duplicates what is in memory, so a cache smaller than the memory is nearly useless. It also
receives blocks that are deleted before their eviction. A running turn writes only whole jobs of 2 MiB, so that
150 streams do not interleave single blocks.

**The index.** A map from key to slot would need its own reference counts for deletes. Instead the cache is a second
`blockindex.Index` whose handles are slots. Sharing, tenant separation, deletion and the deduplication of requests come
from the code that memory uses. It costs 52 bytes a block (computed), which `--memory` does not count. Checksums stay in
memory, so a stale or misplaced block fails as a damaged one does.

**Policy without I/O.** `diskcache` decides, and `cachefile` runs its jobs. The simulator therefore runs the real slot
allocation, eviction and timeout, on a disk that delays, reorders, fails and corrupts jobs.

**Direct I/O** goes straight into block memory. Block sizes that are no multiple of 4,096 use the page cache, because
padding would make a cache of 1 KiB blocks four times as large.

## Measurements

`go test ./test/caching -run '^$' -bench DiskResume -benchtime 17x`: two nodes with 1.25 GiB each hold 17 contexts of
100,000 tokens, 5.2 times their memory. 24 streams run at 40 tokens a second, so a gap is normally 25 ms. Windows with
a resume alternate with quiet ones. Owner and buddy read from the same virtual disk. The machine had 32 cores and a load
average of 50 to 125, so the tails are noisy.

`dd iflag=direct` read 410 MB in 0.35 to 0.43 s just after writing them, and in 1.2 to 1.7 s ten minutes later. The
hypervisor probably caches recent data, so the first figure is the one to compare with.

| Version | Resume, median and worst (ms) | p99.9 gap, quiet and with a resume (ms) |
|---|---|---|
| No disk | 10,010 | |
| 8 concurrent reads, `processors.Reserve` | 379, 408 | 31.3, 48.2 |
| The same, 5 contexts | 406, 440 | 30.4, 51.5 |
| 2 reads, a processor for each call, 5 contexts | 399, 521 | 29.1, 30.3 |
| 4 reads, a processor for each call, 5 contexts | 401, 566 | 30.3, 29.9 |
| The same, 17 contexts (chosen), load 124 | 401, 456 | 31.9, 41.2 |
| Again, load 75 | 379, 458 | 29.0, 30.4 |
| Again, load 95 | 397, 456 | 30.6, 32.9 |

No block was recomputed in any run with a disk. One of the last three runs misses the 5 ms. They should be repeated on a
quiet machine.

### Wrong guess: three processors are enough

Go was expected to take a processor back from a blocking system call within microseconds. An execution trace showed
socket readers runnable for 10 to 30 ms, mostly in steps of 10 ms, while `preadv` calls of 12 ms were in progress.
`processors.ReserveBlocking` now adds one processor for each possible call, for a second. That and the lower concurrency
were changed together. Two and four reads were equally fast here; four leave room for a disk with a higher latency.

### Closing the file delayed crash detection

A killed process frees its unlinked file while it closes its descriptors, and its sockets can come later. A mapping of
one page ties the file to the address space, which the companion process frees afterwards.

| 2 GB in the file | From SIGKILL until connections are refused |
|---|---|
| No disk | 0.7 to 4.8 ms (4 kills) |
| Without the mapping | 565 and 611 ms |
| With the mapping | 0.9 to 5.4 ms (6 kills) |

### Writes and deletes

A variant of the benchmark measured the p99.9 gap while it created 8 contexts with `--instant-prompts`, and while it
deleted 3.

| | No disk (ms) | Disk (ms) |
|---|---|---|
| Creating, 10 Gbit/s | 35.0 | 31.3, 37.9, 33.8 |
| Creating, 100 Gbit/s | 45.3 | 79.3 |
| Deleting | 30.5, 31.1 | 30.1, 49.9, 30.9, 28.3 |

The causes of 79.3 and 49.9 were not examined.

### A buddy fetched what was on its disk

At first, a node read its disk only for a turn. In a new epoch, an idle buddy completes its copy, and it fetched blocks
that its own disk had. It now reads them. This was found while looking for the cause of one failure of
`TestDiskKeepsFiveTimesTheMemory` on an overloaded machine, in which the buddies fetched 1,321 of 10,521 blocks again.
That failure did not recur in 39 runs without the fix, so its cause is unconfirmed. The simulator showed only one such block
in ten drains, and none with a pause before the drain, so a disk that stalled for a second is the likelier cause.

## Not built

- Copies to a new buddy, and to another owner of a prefix, use only blocks in memory. Sending five times 123 GB within the
  link budget would make a drain take 80 minutes (computed).
- Nothing slows a prefill down for the disk. If blocks appear faster than it writes for long, the surplus is dropped.
- An engine continues only from a prefix, so an owner recomputes everything after its first damaged block.
- macOS reuses free slots, but does not return their space.
- A slow disk is tested in the simulator and in package tests, not on a throttled device.

## Disk faults as built

| Disk | What the node does |
|---|---|
| The file system is full, or a write fails | Tries again after 1 s |
| Writes are slow | Keeps at most 64 MiB of evicted blocks waiting (32 blocks, if they exceed 2 MiB), and drops the rest |
| A read takes 1 s | Stops waiting for the disk until that read ends |
| A block is unreadable or fails its checksum | Drops it |
