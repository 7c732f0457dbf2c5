# First use

> **Partly replaced** by [agent-apis.md](agent-apis.md) and [dashboard-verdict.md](dashboard-verdict.md): a fake model now calls tools, and `tandem status` takes response IDs.

## An agent loop from the documentation alone

The test: write an agent with OpenAI's JavaScript SDK from README.md and docs/, without reading source, and run it through node kills on four local nodes with member TLS, HTTPS and API keys.

With `openai` 6.49 (which npm selects on Node.js 20), SDK retries off, and one run of each:

| Workload | SIGKILL of the owner | Text, against a run without kills | Longest gap between deltas |
|---|---|---|---|
| 5 responses chained by `previous_response_id`, with tool calls and results | In turn 2, and between turns 4 and 5 | Identical | 38 ms |
| 3 chat completions with tools | In turn 2 | Identical | 35 ms |

The README's commands work in a fresh clone (`go test` was not run), and an installed `tandem demo` works outside the checkout. No product code changed.

| Obstacle | Change |
|---|---|
| No example combined TLS, HTTPS and keys in a local cluster. The SDK says `Connection error` for an untrusted CA, and of the two `ca.pem` files only one works. | A recipe in security.md |
| `runTools`, and `parse` and `stream` with strict tools, throw `LengthFinishReasonError`, because the fake model always reaches the token limit. Also in `openai` 7.83. | openai.md gives a stop string, with which all three succeed. |
| The model never calls a tool, so a usual tool loop ends after one turn. | openai.md says to add the calls to the history. |
| Finding the process to kill took three pages: the session header, the session's owner and `cluster.json`. | A script in openai.md, checked with `openai` 7.83 |
| `cluster.json` keeps the old `pid` of a restarted member. | Stated in commands.md |
| `tandem status session` answers "not found" for a response ID. | Stated in openai.md |

Still open: no fake model emits tool calls, so an SDK's own tool dispatch cannot be tested against Tandem.

## A run with the JavaScript SDK

A script written from README.md, docs/ and the systemd files, without reading any source,
ran once on three loopback clusters at the same time. Each had six nodes, member TLS, HTTPS
and API keys. The agent used the official JavaScript SDK without retries: three streamed
responses chained by `previous_response_id`, then a streamed chat completion with a tool
definition, call and result. The owner got SIGKILL during the second response and during the
chat completion. All figures are measured.

| Step | `tandem cluster` | Members by hand, three coordinators | Members by hand, standalone etcd 3.4.16 |
|---|---|---|---|
| Text equals that of an uninterrupted run | yes | yes | yes |
| Longest pause of each kill in `tandem status`, ms | 32, 25 | 30, 24 | 25, 31 |
| Old and new key, 2 s after the file changed | 401, 200 | 401, 200 | 401, 200 |
| New HTTPS serial number 2 s after `tandem certs` | yes | yes | yes |
| `tandem drain` of a node with one session, s | 0.1 | 0.1 | 0.1 |
| New session 6 s after snapshot and restore | not run | 200 | not run |

Every step worked at the first attempt. The standalone etcd had its default timeouts and limits.

Observations that led to no change:

- `tandem status` lists a killed node as `gone` without its rack. A drained node was absent
  from the list, although the manual describes `gone` as following a crash or a drain.
- With the standalone etcd, one `buddy_crashed` failover took 858 ms, with no pause event of
  its own. The cause was not investigated.

Not checked: a drain during a stream, which certificate new member connections use after the
renewal, and the status code of an old session after the restore.
