# Where Tandem does less than its requirements

An independent model-run review listed each exception that the docs make to the project's requirements. Each is either unavoidable, fixed, or an open bug.

| The requirement | The exception | Verdict |
|---|---|---|
| A token is saved with its state, including blocks. | A token waits for the buddy's log, and its blocks may lag by 256 tokens. | No loss: the log determines the blocks, and 256 tokens are 26 ms of the fake engine's prefill. |
| Streams are byte-identical. | Only with an exact engine, and apart from keep-alives | Unavoidable. An inexact engine has no single uninterrupted run to equal. Keep-alives are comments, which no client sees as events. |
| A stream resumes within 3 s of any single crash. | Only at full protection | A crash during a repair is a second one. [Open](bug-rebuilds-after-second-crash.md): one context takes longer than 3 s both to copy and to prefill. |
| The same | Not without etcd's quorum | Unavoidable. Without a quorum, no member can tell a crashed owner from a partition with another owner behind it. |
| The same | Not while standbys lack their logs | [Open](bug-standby-without-log.md). The session now says so. |
| The same | Not when turns outgrow the memory | [Fixed](bug-turns-outgrow-memory.md) for turns that reserve their limit. Open for the others, which get a retryable error. |
| A rack's loss | With etcd's leader, 1,140 nodes paused for 3.27 s. | [Cells](cells.md) gave 0.5 s with 126 nodes. Open for a larger cell, which a deployment need not have. |
| Clients notice only a short pause. | First tokens wait for a slow link. | [Fixed](bug-throttled-buddy.md) for one throttled link. Open on a [full link](loosened-checks.md#refusals-and-first-tokens), and behind a [lossy rack](bug-lossy-rack-keeps-session.md). |
| The same | A stream without an owner ends after 7.5 s. | Needs two faults. An explicit error is required, and this one is retryable. |
| The same connection | A gateway's crash breaks it. | Unavoidable, because the connection ends at that process. The promise is about nodes. |
| A former owner's output is always rejected. | Not by a gateway that the new owner cannot reach, if clock rates differ by over 5% | Unavoidable for any lease. The alternative is to wait for that gateway forever. The events are saved ones, so no stream forks. |
| A lost session ends with an explicit error. | Not through a dead gateway, and not finally without etcd | Unavoidable. Nothing can be sent, or nothing proves the loss. An unstreamed response that has sent its status can only be aborted. |
| The same | A silent pair gives a retryable error for 10 minutes. | [Unavoidable](bug-silent-former-standby.md) unless live sessions may be ended. |
| No session continues without protection. | It continues during a repair, or with a buddy on its rack. | Each token is still on two nodes, and the status says so. A mark in the stream would end its identity with an uninterrupted run. |
| Clients never notice a crash. | Another session's input could end a session. | [Fixed](bug-input-crashes-engines.md). Open: varied inputs of that kind cause pauses. |
| The same | The last node with the old weights fails. | [Sessions now survive](bug-rollout-ends-turns.md). The turn cannot, if no node has its weights. |
| Replication takes a tenth of the link. | Traffic to gateways and etcd does not count, and the link's speed is a flag. | That traffic is not replication. A node cannot see the narrowest link between racks. |
| Replication does not stall tokens. | Generation waits while blocks lag by 256 tokens. | Unavoidable if the link is slower than the blocks: the lag would otherwise grow until a failover took over 3 s. Admission keeps streams below the budget. [Open](loosened-checks.md#the-simulators-exemptions) on a link that inputs and unpaced streams fill. |
| No chain of failovers | Capacity is reserved for one rack. | Unavoidable for some number of losses, and streams only slow down. Open: a large rack's loss and a shortage of CPU still cause failovers from healthy nodes. |
| False suspicion | A node that stalls for 120 ms is replaced. | Unavoidable for any timeout. Fencing keeps it from making two owners. |
| 2,000 nodes | No run of that size has passed. | Open. One cause of its collapse is [fixed](bug-saturated-gateway.md). |
