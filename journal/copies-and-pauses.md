# Keeping copies away from streams

> **Partly replaced** by [failover-cpu.md](failover-cpu.md): the index keeps blocks in arrays, and a standby is selected 250 to 750 ms after a failure.

With the new core, a demo's crash paused for 26 ms, but Dense on 16 nodes still added 219 ms. The protocol was not the cause. All figures are single runs on a shared machine or on 2-core virtual machines, so only large differences count.

## The index

A map from key to block had 2.8 million entries a node, and listing a standby's context missed the cache 6,250 times. Contexts form a tree with few branches, so an entry now names its successor, and only branches are in the map. Together with requests of at most 128 blocks, a crash on 8 nodes added 53 to 85 ms.

## New standbys

On 16 separate machines with 1 KiB blocks, all swaps were done after 150 ms, but streams resumed after up to 500 ms. Each new owner selected a standby at once, and whole logs then queued in front of the first acknowledgements on the same connections. Each source could have three requests outstanding, so the queue grew with the number of peers.

We changed four things together:

- A standby is selected 250 ms after a failure.
- Repair and standby copies each have four requests outstanding over all sources. Where the network or a processor is slower than the budget, the queue is then bounded.
- Truncating a context copies it only if an engine may be reading that part. Before, every handover copied 400 KB.
- A drain hands over eight turns at a time.

| Added pause, 16 machines of 2 cores | Before, 1 KiB blocks | After, 256-byte blocks |
|---|---|---|
| Crash | 439 ms | 120 ms |
| Freeze | 618 ms | 283 ms |
| Rack | 1,248 ms | 187 ms |
| Drain | 1,232 ms | 176 ms |

The block size changed too, so this overstates the gain. One pause of 1.9 s, three seconds after the rack's crash in the first run, stayed unexplained.

Not built: hashing a standby's keys only just before each fetch. It would halve the 2 to 9 ms for which a log holds the node's lock, but move that work into the failover of an incomplete standby, which is the case of a second crash.

## Freeing memory

Twice a healthy node was silent for 145 ms and was replaced, each time about ten seconds after something else. Our first guess was the hypervisor. In one case the node had returned from a freeze, and all 450 of its retained copies expired in one review: 2.8 million blocks, each with a lock. Retention now ends after 5 to 10 s, by UID, and blocks are released in batches. The other was a node that had just started, and presumably received many logs at once.

## Drains and slots

A drain on a quiet machine still added 40 ms, against 4 ms for a crash. The paced handovers take up to a second, and the copies for new standbys began in the middle of them. Those copies now wait up to 1.75 s while a partner drains. Three drains then added -1 to 24 ms on the shared machine, against 40 to 48 ms before.

Beside idle sessions, 16 nodes admitted only 2,378 of 2,400 streams. With 8 active partners, both nodes of one rack often chose the same buddy, whose takeover reserve then took 38 slots instead of 21. A buddy that backs over 1.25 times the even share of a rack now loses to a further partner.

## Stalls after a restart

On 16 machines of 8 cores with 13 GB of blocks a node, failovers resumed their streams within 120 ms. Yet gaps of 200 to 680 ms came 14 to 35 s after each crash, and during the ramp. They involved the restarted host, whose node suspected all its peers while its own clock ran and the watcher beside it did not stall. So that host's network stood still, presumably while the hypervisor moved its memory, as in [fleet.md](fleet.md). A first touch of a huge page takes 8 ms there. We did not try touching pages ahead of their use.

## Standbys without memory

With `--memory` just above the members' needs, the median second after a crash had a gap of 225 to 414 ms, and 35 ms at 4db5984. A standby fetched the log, hashed all its keys, found that the turns' reserves left no memory, and refused. The owner tried the next node at once. Now a standby's log may use reserves that are still empty, keys are hashed only if the blocks fit, and each refusal doubles the delay. In one run on 8 nodes, the seconds after the crash then had gaps of 36 to 54 ms.
