# The gateway's heap under stored sessions

**Problem.** With 8 cells and 4 gateways, a gateway's heap was 31 MB at 100,000 stored sessions and 116 MB at a million, and still rose.

**Cause.** A heap profile at 100,000 shows only the cache of records and the index of requests, with their keys. The cache's limit of 131,072 applied to each cell's router, so 8 cells allowed a million. It also expired only at an insertion, so an idle gateway kept it.

**Fix.** The routers share the limit, and a tick expires the cache. A gateway that does not sweep no longer keeps the summary's deadlines.

Measured once each, with 2 cells and one gateway on four cores that other work also used, in MB:

| Sessions | Before | Shared limit | Also without the deadlines, and read right after the collection |
|---|---|---|---|
| 10,000 | 14 | 13 | 11 |
| 100,000 | 60 | 54 | 49 |
| 200,000 | | 44 | 39 |
| 300,000 | | | 51 |
| 400,000 | | 48 | |
| 700,000 | | 55 | |
| 1,000,000 | | 71 | |

The cache has two generations, so the heap oscillates between 65,536 and 131,072 records. That explains the second column up to 700,000, but not its last figure, for which there is no profile. The likely causes are the garbage of a running sweep, which the benchmark counted, and the summary's deadlines: with a `--resident-timeout` of 1 s, a late eviction adds one, up to 100,000. The third column changes both, but its run ended at 310,000. The case of 8 cells was not measured again.

## All members

The memory of members does not follow the number of stored sessions. These are the largest member's sizes in one run, once all sessions had left their nodes and etcd had discarded its history. Six nodes in two cells and one gateway shared four cores, and stored 300 to 800 responses of 16 tokens a second in a directory on tmpfs. 5,506 requests got 503 and were repeated. The heaps include some garbage.

| Sessions | Records in etcd | All of etcd | A node's heap | The gateway's heap |
|---|---|---|---|---|
| 10,000 | 0 | Under 0.1 MB | 10 MB | 13 MB |
| 100,000 | 0 | Under 0.1 MB | 10 MB | 54 MB |
| 400,000 | 0 | Under 0.1 MB | 11 MB | 48 MB |
| 1,000,000 | 0 | Under 0.1 MB | 12 MB | 71 MB |

A gateway remembers its last 65,536 requests, and for ten minutes up to 131,072 routes. A sweep also holds up to 100,000 deadlines. Without a store, 100,000 sessions take 35 MB in etcd and 88 MB on each of 24 nodes.

```sh
go build -o bin/ ./cmd/tandem ./benchmarks/stored
TMPDIR=/dev/shm bin/stored -cells 2 -gateways 1 -clients 64 -counts 10000,100000,400000,1000000
```
