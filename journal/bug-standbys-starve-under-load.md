# Idle sessions stayed without a standby on busy nodes

**Found by** an independent check of the clients under random faults, once, with five nodes on three saturated cores. 591 of 1,377 stored responses got 410.

**How it showed.** The gateways logged 869 lost sessions in three groups. Each followed the crashes of three different nodes.

| Sessions | Crashes | State at the last crash |
|---|---|---|
| 381 | Nodes 2, 3 and 0, 4.5 s apart | Freezes of two nodes at a time had moved most sessions to nodes 3 and 0. Node 3 was still replacing standbys when it crashed, at about 10 a second. Node 0 had taken over 324 sessions in 4.9 s, and was not finished. |
| 177 | Nodes 1 and 3, and 4.8 s later 3 and 4 | Node 4 had recorded 2 to 20 standbys a second since the last freeze, and was still repairing the first two crashes. |
| 311 | Node 4, and 5.6 s later 0 and 1 | Nodes 0 and 1 were still repairing the first crash. Freezes of three nodes and of etcd had ended 4 s before it. |

The logs name a session's owner and its failed peer, but neither its buddy nor a standby that needs no swap. So they do not show who held each log.

**Cause.** Only a backlog of failovers had a [guaranteed rate](repair-order.md). As soon as those were done, other processes' load returned the pacer to its minimum of 20 jobs a second, although etcd answered in about 25 ms. A standby takes one or two jobs, so hundreds of sessions had two copies for tens of seconds after all nodes had returned. The next crash left them with one.

The failovers themselves ran at 60 to 160 a second. That matches the limit of 16 jobs in progress at 100 to 170 ms each, which is a shortage of CPU.

**Fix.** The guaranteed rate also applies while new standbys of idle sessions are first in the queue. Those of running turns still have none, because their copies once caused false failovers.

**Cost.** A congested cluster of under 50 nodes copies logs sooner: each of five nodes with up to a tenth of its link budget, instead of a hundredth. Larger clusters are unchanged.

**What remains.** A new standby takes time, and a session ends with `session_lost` if its owner and buddy crash before that. Failovers start in their order of arrival, even if some sessions have only one copy left. A buddy does not know whether the standby has the log, so we did not try to order them.

**Test.** `TestOtherLoadStarvesNoStandby` crashes one node under a delay of 10 ms, and two more after 5 s. It lost 73 of 1,000 sessions, and now loses none. All sessions have three copies again after 2.5 s, while 421 still lacked one after 5 s.
