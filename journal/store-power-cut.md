# Power cuts of the store's directory

A kill leaves the page cache, so it does not test `fsync`. `TestConfirmedTurnsSurvivePowerCuts` puts the store on a loop device, and under 24 agents shuts its file system down without flushing the journal, as xfstests does. It then kills the cluster, mounts the image again, and reads every confirmed and deleted response.

| Build | ext4 | XFS |
|---|---|---|
| Unchanged, 20 checked cuts each | Passes, with about 3,400 responses kept and 1,700 deleted | Passes, with about 3,000 and 1,500 |
| No `fsync` of files | All sessions are corrupt after the first cut | The same |
| No `fsync` of directories | Confirmed turns are lost within a few cuts | The same |

The loop device keeps every write that it has received, so this does not test a disk's volatile cache.

Two early runs failed in the test itself. Another process had copied the mount namespace, which kept the dead file system alive, so the next mount shared it and gave `EIO`. The test now waits for the loop device's release, and runs in its own namespace.
