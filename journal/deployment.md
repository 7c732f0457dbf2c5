# Deployment files under real systemd, and with cells

## Problem

The check ran the units' command lines without systemd, and three faults lay in what it left out.

| Fault | Cause | Fix |
|---|---|---|
| A gateway that crashed after a reload stayed down for up to 2 hours. | Before a restart, systemd waits until the unit's cgroup is empty, and the predecessor was still draining there. | `KillMode=process`. `mixed` would restart at once too, but kill the predecessor's streams. |
| A failed reload returned 0. | `setsid --fork` returns before the successor has started. | The command waits until the successor is the main process, or has exited. |
| A node's engine died as its drain began. | systemd sends SIGTERM to the whole cgroup. | `KillMode=mixed` |

The reload's wait is a shell loop in the unit, not a flag of the gateway, because a rollback runs the
previous binary under the new unit. For the same reason, cell 0's coordinator gets its cell from a
variable, which the previous binary ignores.

## Testing under systemd

`systemd-nspawn --volatile=yes` boots the machine's own `/usr` with an empty `/etc`, so the check needs no
image and runs the manual's installation commands as written. With each fix removed in turn, it failed at
that fix's step. It takes about 2 minutes, mostly the wait for the cells' leaders to move.

The first attempts hung in `systemctl`, at a different command each time. The first guess was
`systemd-networkd-wait-online`, which an empty `/etc` enables. Masking it only moved the hang. The cause
was `--console=passive`: nobody reads that terminal, so systemd blocks once its status lines have filled
the buffer. The check now reads the console, and a timeout kills the container's PID namespace.

## Sixteen cells' coordinators on three machines

Under systemd, each cell needs its own ports, also inside `--initial-cluster`.

| Option | Finding |
|---|---|
| An environment file for each cell | 45 more files for 16 cells, which differ only in a number. |
| Arithmetic and substitution in a shell, inside the unit | Drafted. It breaks on an entry that omits the default port, and a restore would need the same substitution by hand. |
| `--port-offset` | Chosen. The template passes `%i0`, which is ten times the cell. |

A cell prefers the leader at position N mod 3 by name. That spreads the leaders only if equal positions
share a machine. Host names give that under systemd. On Kubernetes, affinity by `pod-index` does.
Anti-affinity within each cell was rejected by reasoning: if two cells' first pods put different indexes
on one rack, their other pods can never be scheduled. So different indexes repel each other across all
cells. Each cell has its own disruption budget, because under a shared one, the first pod evicted from a
machine would wait for the others, and they for it.

A namespace for each cell would need copies of the secrets, and the coordinators' short names would not
resolve for the gateways.
