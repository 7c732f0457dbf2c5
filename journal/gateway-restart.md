# Restarting a gateway

## Problem

SIGTERM gave streams 30 s and then ended them with `gateway_draining`. The session API and stored
responses can resume elsewhere. Chat completions and `store: false` cannot, and no SDK tries. So each
routine upgrade broke every answer longer than 30 s, and streams last up to 90 minutes.

A longer timeout alone is no fix. The draining process keeps its ports, so its host would serve nothing
for 90 minutes, and a rolling upgrade would take that long for each gateway.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Close the listeners at SIGTERM | Connections are refused until the successor is ready, and for good if it fails to start. |
| `SO_REUSEPORT` | Any second gateway of the same user would silently get half of the connections. The kernel resets those in the queue of a socket that closes. |
| systemd's socket activation | It serves one supervisor only, and systemd still starts the successor after the exit. |
| Pass the open connections too | Go's TLS state cannot be exported, and each encoder would need a versioned format. |
| The gateway executes its successor, as nginx does | The successor would keep the old flags and environment. |
| The successor asks for the listening sockets over a Unix socket, as HAProxy's `-x` does | Chosen. It works whether the signal or the successor comes first. |

## Details that matter

- **Who is a successor.** It runs as the same user and shares an etcd endpoint, and either has the same
  explicit `--name` or finds the gateway draining. Anything else gets "address already in use".
- **The successor accepts nothing until it is ready.** Both processes hold the same socket, so it would
  otherwise answer part of the requests with 503 before it knows any node.
- **The predecessor stays a member.** Its name and its member and admin ports go to the successor, but a
  new owner must still find it to fence it. So it moves to free ports and registers as
  `NAME-draining-PID`, which also shows it in `tandem status`.
- **Pooled connections.** Closing an idle connection races with the client's next POST, and refusing that
  POST is a visible 503. So each connection gets one more request served, with `Connection: close`. That
  ends after 5 minutes, so that the last stream still has 90 minutes within the timeout of 2 hours.
- **systemd.** `restart` means stop and then start, which cannot overlap. `ExecReload` starts the successor,
  which sends `MAINPID` before its predecessor may exit. Real systemd later showed [two faults](deployment.md) in that.

`TestGatewayRestart` restarts twice, in both orders. Two clients create sessions without retries during the
first restart, and none fails. A stream on each predecessor survives the death of its owner.
