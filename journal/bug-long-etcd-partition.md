# A long partition from etcd destroyed healthy sessions

**Found by** an independent model-run check of the core.

**How it showed.** All nodes were cut off from etcd for just over 10 minutes, while a gateway reached both. Reads of 20 idle sessions then recorded `session_lost` for each. In the simulator, a node also recorded `protection_lost` when its buddy was briefly silent after such a partition.

**Cause.** `membership.ReturnTimeout` counted the time without a registration, although [it stands for silence](silence.md). When it had passed, the index also dropped the node's address. The gateway sent no packet, and took the missing answer for the node's end.

**Fix.** Every frame from an unregistered node restarts its timeout, even one that has expired. A member pings such a node every 30 to 60 s until then, so the timeout does not depend on clients' requests. It keeps the address afterwards, so a verdict always follows a dial. The timeout uses the clock that stops while the member is stalled. Gateways' requests and sweeps, `protection_lost` and turns that wait for old weights all use this index. A node has no timer of its own that ends sessions while it lacks a registration.

**Rejected.** Keeping only the address would let a second of silence end sessions at any time after the tenth minute. Starting the timeout at the first request would delay the report of a power loss by another 10 minutes. The refusal of a periodic ping is ignored, because it would slow each node's background work every 30 s after a drain.

**Cost.** Each member dials each departed node up to 19 times, and logs a warning if the dial times out. It keeps the description of every node whose name was never reused, instead of only its ID. Nodes that lose power during such a partition are reported 9 to 10 minutes later.

**Tests.** `TestLongDirectoryPartitionLosesNoSession` (four cases), `TestLongDirectoryPartitionLosesNoProtection` and `TestPowerLossDuringDirectoryPartitionIsReported` all failed before. `TestNewGatewayReportsLoss` still requires the report of dead nodes.

## Replaced nodes

**Found by** reading the code for the same mistake.

**Cause.** A node with a new name in the same rack, or `tandem forget`, moves a cut-off node's roster entry to a copy, which expired after 10 minutes. A gateway that started after the move and got its first request after that expiry had no address, and nothing refuted its verdict.

**Fix.** The copy has no lease. A sweep gives it one of 10 minutes once no record lists the node.

**Cost.** One more read for each sweep. A new gateway waits for its own 10 minutes of silence for such nodes too, unless another has already reported the loss.

**Test.** `TestReplacedEntryExpiresOnlyOnceNoRecordListsItsNode` failed before. The case was not run on real processes.
