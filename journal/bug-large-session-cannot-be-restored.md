# A large session could be written, and never read again

**Found by** a model-run check. With 46 MiB of images on a store that transfers 4 MiB/s, all writes succeeded, and 5 of 5 next turns got 503.

**Cause.** A write's timeout grew with its size. Reads had 7.5 s on a gateway, 5 s on a node and 2 s at a stream's end, and the gateway gave a restore 8 s.

**Fix.** Those times now limit a stall (`objectstore.WithStallTimeout`): each 64 KiB that arrive, and each listed or emptied object, restart them. A restoring node sends the gateway the progress message of a slow rendering. Each transfer also gets a second for each 128 KiB. A node's write starts with less, so that a hung one is repeated soon, and doubles that after each timeout.

Progress alone, which was built first, failed the script: its store sends an object only after the whole delay, like a proxy that buffers. The SDKs show no progress of a write either. Size alone was rejected, because small objects can be written at any rate, and an eviction joins them into one.

The queue's timeout still ends a turn's wait. The gateway then restores the session in the background, so that the retry finds it on the nodes.

**Cost.** A hung read of a large object fails later: after 13 s for 1 MiB.

**Tests.** `TestOnlyAStalledReadTimesOut`, `TestLargeSessionIsRestoredFromASlowStore` and `TestRestoreContinuesAfterTheQueueTimeout`.
