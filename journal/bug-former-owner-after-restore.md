# After etcd's restore, former owners answered for deleted or continued sessions

A model-run check of the operator's tools found it on 5be62f35.

**Symptom.** With a store and two gateways, clients kept sending through a `coordinator restore`. For about a second after the quorum returned, one gateway confirmed a delete and the other still returned the text. A correct next turn got 409.

**Cause.** A gateway skips the check of a node's reply while that node's registration is certain to be valid (rule 17). A restore ends registrations early. One gateway found no record and changed the session in the store, while the former owner still answered the other.

**Fix.** For one registration TTL after a gateway has found a reset, it takes no absent or failed record as the answer for a stored session or a client's ID. The request waits. By then each former owner has registered again, or marks its replies as unverified.

**Rejected.** Delaying the start of a restored coordinator does not cover an empty start or an external etcd.

**Cost.** Those requests wait for up to 5 s after a restore, rollback or empty start. Chat completions, messages and new generated IDs do not.

**A regression.** A model-run check of this fix found that running turns now ended with `session_unavailable`: the gateway read the record again before it marked their chains as lost, and that read waited beyond its 2 s. The stream's own loss already proves that its turn has no writer, so that read is gone.

**What remains.** A turn that a former owner starts before it has noticed the reset is a running turn, and ends like the others. Until they have reconnected, neither node nor gateway can tell a restore from an outage, in which turns must continue. A gateway that starts within those 5 s has no evidence of the reset.

**Test.** The router's transcript `outdated-routes`. The script that showed the bug in 6 of 7 clusters passed in 4 of 4.
