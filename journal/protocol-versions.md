# Members with another protocol

## Problem

A member with another protocol version registered and reported ready. The next drain ended 10 of 10 sessions.

## The check

| Option | Verdict |
|---|---|
| List the members, then register | Two incompatible members can both pass. |
| The same, on condition that the list is unchanged | 2,000 members that start together would retry without end. |
| One key with the cluster's version | Somebody has to decide when to change it. |
| **A leased key for each bound of each member, sorted by version** | Chosen. Two range conditions check all others in the registering transaction. |

Of 18 members with different versions that register at once, exactly one joins. Protocol 1 stores no bounds, so a member that finds none lists the members instead.

A refused member waits rather than exits: it stays unready, which stops a rollout, and joins once the others are gone. Only its first registration is checked. Otherwise a waiting member could lock out a cluster whose leases had all expired.

## Two mistakes, found by reading

We first stored members under a new format, so that protocol 1 would ignore them. But a gateway marks a session as lost when none of its nodes is listed or reachable. One stray old gateway would have ended every session. The format therefore stays, and old members still see the new ones.

A refused new gateway has the same view, since it ignores all nodes. So the directory client refuses swaps until its member has joined.

With the released binary, a stray node and gateway stayed unready in both directions, and a running stream finished (one run each).
