# A leader that resumes

## Problem

A leader that was frozen for longer than the 5 s leases revoked them when it resumed ([fleet.md](fleet.md)). `fleetbench -scenarios frozen-leader` reproduced it every time: 184 to 199 of 200 registrations in four freezes, and 484 of 1,000 in each of three. A frozen single coordinator lost all of its own too.

etcd has a check for this, `ensureLeadership`, but skips it if raft ticked in the last three heartbeats. A resumed process ticks at once. It still counts as the leader, finds every lease expired, and after stepping down forwards the revocations to its successor. 3.7.5 behaves the same.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Restart etcd when the process notices a stall | It races with the revocations, and a restart takes 45 s at a million records. |
| Drop forwarded revocations | etcd exposes neither its raft messages nor `DisableProposalForwarding`. |
| Members take a new lease after each election | Works with any etcd, but sends 2,000 changes to 2,000 watches during a rack's failover. |
| **Coordinators add a margin to every TTL and expire leases themselves** | Chosen. It uses only calls of etcd's client API. |

The leader revokes a lease only if it is still expired after a linearizable read. After a stall of its own it first waits 2 s, which covers a single coordinator.

etcd blocks the renewal of an expired lease, and this design cannot: a renewal may succeed while the revocation is in flight. So a member whose renewal came late sends one write through the log before it trusts its registration again. A leader that stalls between its last check and its proposal can still end one lease that had truly expired and was then renewed. The member learns that at its next renewal.

## Result

No registration ended in nine freezes with 1,000 and 2,000 clients (measured). With 1,000, the longest session start after the resume fell from 870 to 1,163 ms to 42 to 71 ms. An existing etcd keeps the fault. An earlier coordinator does not expire leases that have the margin.

`TestKnownIssues/frozen_external_leader` shows the fault on a plain etcd. `TestKnownIssues/external_etcd_cuts` shows the stall of [consecutive cuts](relays.md) there. A first attempt on loopback did not; this one keeps the old connections silent and fills their buffers with large values. No client can fix that stall: no write commits until the leader's stream writer returns, and etcd's command refuses a write timeout below 5 s. Moving the leadership needs the same stream.
