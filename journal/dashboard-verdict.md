# A dashboard that is green only when the cluster is healthy

> **Partly replaced** by [truthful-status.md](truthful-status.md): which events are recorded, where their counts are kept, and how headroom is computed.

Figures are from local clusters on a busy 32-core VM, in headless Chromium.

## What 4db5984 showed

| Fault | The page |
|---|---|
| Two of four nodes killed together; 10 of 60 sessions lost | "100%" protected, "0 sessions failed on nodes" |
| The same, opened afterwards on the second gateway | One "unknown rack" in place of two dead racks |
| 3 nodes of 32 slots, 80 requests | "Headroom 96"; 64 admitted; all nodes green, no warning |
| A completed drain | The node "gone", its rack "down" |
| One of three coordinators killed | Nothing |
| Two killed | `rpc error: code = Unavailable desc = …` |
| The gateway frozen | Green for 15.9 s |
| Space held, or text selected, across a refresh | Both dropped |

There were three causes. Only nodes reported events, but losses and refusals are seen by
gateways. Each collector remembered what it happened to have polled. And each refresh
replaced every element.

## Who remembers a dead member

| Option | Outcome |
|---|---|
| The collector, as before | Differs between gateways, and needs an open page |
| Each gateway's membership watch | Not built: a restarted gateway forgets, and a watch cannot tell a drain from a crash |
| An etcd key without a lease, written in the registration's transaction | Kept |

A drain rewrites its key with a lease of ten minutes. A crash leaves it, so something else has
to remove it. Any timeout would bring back the vanishing rack. Kubernetes gives a replacement
pod a new name, so a new name removes one dead member of its kind and rack; `tandem forget`
covers the rest. The price is that adding a node to a rack also clears one dead node there.

Wrong guess: that a process has one name. A restarted gateway drains under a second one, which
would have stayed "gone" after every restart. A process's second name now gets no key.

A snapshot now depends only on etcd and the running members, so all viewers agree. The price
is that a member's events leave with it. Storing events in etcd was rejected: they come in
bursts exactly when failovers wait for etcd. The roster is read without a quorum, so a page
opened during an outage still lists the nodes.

## Counting

Stream errors would count a lost session once for each reader and miss idle ones. The sweeper's
counter misses those that a client found first. Exactly one gateway's swap marks the record as
failed, so that gateway counts it. The browser test compares the figure with the recorded
placement of 30 running and 30 idle sessions.

Summaries used to be computed from a ring of 1,024 events, which one failover of a large node
overflows. They are now counted when recorded, at 0.88 to 0.95 µs an event. All limits apply to
each kind separately, and the table has one row for each kind, cause and node, worst kind
first, so repairs cannot displace a crash.

## Headroom

On R equal racks a stream takes one slot on its owner and 1/(R−1) on each buddy. For unequal
racks, R−1 becomes the ratio of the other racks' free slots to the largest rack's. With 32 slots
a node and 20 streams running, in two runs:

| Nodes, racks, buddies | Shown | Admitted |
|---|---|---|
| 3, 3, 1 | 43, 43 | 44, 43 |
| 8, 4, 1 | 168, 167 | 172, 172 |
| 5, 3, 1 | 75, 74 | 76, 76 |
| 4, 1, 1 | 75, 74 | 76, 76 |
| 4, 4, 2 | 54, 54 | 56, 56 |

Memory cannot be converted to streams without knowing their size. After a refusal for memory
the page shows "limited by memory" instead of a number.

## The page

A shorter request timeout alone would report a healthy gateway as frozen, because a silent rack
delays a collection by 2 s. The server now answers 202 after 500 ms and goes on collecting, so
the page can time out after 2 s. A frozen gateway was reported after 3.33 and 3.34 s.

A refresh now patches the existing elements, which keeps focus and selection. Rendering 2,000
unchanged cells took 25 to 30 ms, against the 71 to 103 ms recorded for replacing them.

## Session lookup

The gateway knows a pause's length, and the node that reconfigured knows its cause; the epoch
joins them. etcd names neither, so a lookup asks every member, as `tandem status` does. That
also finds a finished chat completion, whose record is deleted. With 8 nodes and 200 streams
the command took 48 ms. It was not timed on 2,000.
