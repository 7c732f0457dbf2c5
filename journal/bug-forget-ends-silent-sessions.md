# `tandem forget` let a later gateway end the sessions of silent nodes

**Found by** an independent model-run check of the operator's tools. A turn's owner and buddy were frozen, and forgotten. A gateway that started then recorded `session_lost`, although both returned after 15 s.

**Cause.** The roster entry was that gateway's only evidence that the nodes might return. The automatic replacement of an entry kept a copy for that purpose, but the command did not.

**Fix.** Both use one function, which keeps the copy [while a record lists the node](bug-long-etcd-partition.md#replaced-nodes).

**Cost.** Sessions of forgotten nodes that never return get `session_unavailable` for up to 10 minutes, as without the command. It fails while etcd is over its quota.

**Test.** `TestFixedIssues/forget_silent_nodes`.
