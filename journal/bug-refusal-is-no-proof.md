# A firewall's REJECT rule lost the sessions of healthy nodes

A model-run check of the journal's suspicions found it on 5be62f35.

**Symptom.** nft's default `reject` between three nodes and the gateways and etcd, for 12 s, made 12 of 12 sessions `session_lost`. With a second gateway on the nodes' side, a client created a lost ID again, and both sessions delivered.

**Cause.** A node without a registration that had refused connections for 5 s counted as crashed. A firewall causes both. Nothing stopped the old owner, because streams continue without etcd.

## Options

| Option | Verdict |
|---|---|
| Tell an ICMP error from a reset | `reject with tcp reset` looks like the kernel's own refusal. |
| Take the FIN of an established connection as proof | A process that dies with unread input sends a reset, and the deciding gateway often has no connection. |
| Drop the rule, so a crash counts like silence | Safe and smallest, but `session_lost` after a plain SIGKILL would take 10 minutes, and idle stored sessions would be unavailable meanwhile. |
| **The companion reports the exit** | Chosen. It already waits for the end of file of a pipe that only the node's exit closes. |

## Fix

The companion executes the node's binary under another program name, which sets `exited` in the node's roster entry. A refusal now only prompts the swap to `session_lost` or `protection_lost`, whose precondition etcd checks against that entry. Release 5be62f35 ignores the field.

The verdict after 10 minutes of silence had the same hole: a partition of that length gave an ID two owners. A node now releases no event after 9 minutes without a registration, and resumes when it has one again.

## Cost

- The report is one start of the binary, 0.08 s of CPU (measured with `--version`), after the sockets have closed.
- Without a report, `session_lost` waits for the nodes' restart or for 10 minutes: on other platforms than Linux on x86-64, after the kill of a whole container, if etcd is down for 5 s after the crash, and for nodes of 5be62f35.
- Streams outlast an outage of etcd for 9 minutes instead of indefinitely.

## Not changed

- `directory/restart.go` does not wait for a witness that refuses connections. It gives that witness up after one lease anyway, which is the [open bug of rollbacks](bug-directory-rollback.md).
- A new owner does not wait for the lease of an unregistered gateway that refuses connections. That gateway can get only committed events from the former owner, which are the same bytes.
- A process that takes the name of a node that still runs counts as proof of that node's end.

## Tests

`TestOutdatedViewLosesNoSession` has the firewall, `TestOwnerStopsBeforeItCanCountAsEnded` the long partition, and `TestSwapRequiresItsPrecondition` the entry. The first two failed with the fix undone. The simulator's check had excused a verdict about a node that refused and had no registration, and no longer does. `TestNewGatewayReportsLoss` now expects a recorded crash at once instead of after 5 s. `TestLostSessionStaysLost` and `TestEndedSessionsStayEnded` need a wrong verdict, and now get it from a false report.
