# A coordinator that has lost data

## Problem

A write is committed on members A and B. A is down, and B restarts from an empty or old disk. If B votes for C, the write is gone, and a session's record returns to an earlier owner. etcd checks for an empty disk only if a peer responds at that moment (`isMemberBootstrapped`). It notices an old disk only if the same leader still runs, and then panics.

## Options

| Option | Verdict |
|---|---|
| Join under a new ID at every start | A cluster could not restart after losing its quorum. |
| Compare logs with all members at every start | Two of three members could no longer recover. |
| Join under a new ID only if the directory is empty or a copy | Chosen. |

An empty member bootstraps only after all others have responded and none knows an earlier run of it. A copy is recognized by its directory's creation time. Inode numbers are reused after a delete, and change times move with a `chown`, so neither was used. A volume snapshot preserves the creation time: there only raft's panic helps, which marks the directory so that the next start rejoins. A rolled-back volume together with a second member down remains unsafe.

## What the tests found

- After remove and add, the member still started under its **old** ID. etcd takes its ID from any one peer's member list, and that peer had not applied the change. It now waits until all responding peers list the new ID.
- etcd refuses an add until the remaining members have been connected for 5 s. In that interval the member was in no list, concluded that it was new, and bootstrapped a second cluster. Being absent from a running cluster now means "join".
- Three members that bootstrap together block on each other's listeners: 1.1 to 2.2 s in five runs in one process. Starting in the order of their names, three processes took 0.35 s in one run (measured).

With an almost empty database, a killed member was ready again after 0.17 s with its own disk, 0.24 s with a copy and 0.94 s with an empty one (measured, one run each).

## All disks lost

A cluster that started again from empty disks had the same etcd cluster ID, because its bootstrap token was a constant. Members found their records absent and ended the streams as `session_deleted`.

| Option | Verdict |
|---|---|
| Notice that the revision went back | The new cluster can overtake it. |
| A key with a random identity | One more read in every transaction, and watches do not see it. |
| **A random bootstrap token** | Chosen. Every response already carries the cluster ID. |

All members need the same token. They start in the order of their names, so the last one still answers when each of the others starts, and they take its token. It keeps that on disk until it starts itself.

The client reports how long ago it saw the ID change. An absent record of a session that is older than that means `session_lost`. Restoring one snapshot twice still yields the same ID twice, because the restores cannot talk to each other.
