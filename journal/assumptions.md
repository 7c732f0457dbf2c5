# Assumptions about etcd, server-sent events and the OpenAI SDK

Tests written with the code share its assumptions. This review compared them with outside
sources. A verdict comes from reading unless it is marked as measured.

## etcd

Paths are in `go.etcd.io/etcd/server/v3` 3.7.4.

| Assumption | Source | Verdict |
|---|---|---|
| A batch of 62 fits the default 128 operations | `checkTxnRequest`, `etcdserver/api/v3rpc/key.go` | Holds: at most 125 top-level operations leave 3 for a nested transaction, which needs 2. |
| A batch fits the default request size | `embed/config.go` | Holds: about 0.15 of 1.5 MiB (computed). |
| A transaction cannot write a key twice | `checkIntervals`, `key.go` | Holds. |
| A value comparison on an absent key is false | `applyCompare`, `etcdserver/txn/txn.go` | Holds, also for `LESS`, which the create guard uses. |
| A transaction of gets is a read, serializable only if every get is | `IsTxnReadonly`, `IsTxnSerializable`, same file | Holds. |
| A write that timed out may be applied | The wait after `Propose`, `etcdserver/v3_server.go` | Holds: the proposal is not withdrawn. |
| Any other error also leaves the outcome unknown | `etcdserver/apply/quota.go` | Holds, and is needed: etcd can apply a transaction and then return NOSPACE. |
| `NotFound` from a write means a missing lease; `ResourceExhausted` means quota or overload | `v3rpc/rpctypes/error.go` in the API module | Holds. |
| Renewing an unknown lease returns TTL 0 | `leaseKeepAlive`, `v3rpc/lease.go` | Holds. |
| A new leader extends all leases | `Promote`, `lease/lessor.go` | Holds. |
| A compacted watch is marked `Canceled` | `v3rpc/watch.go` | Holds. |
| A progress notification follows all earlier events | `progressIfSync`, `storage/mvcc/watchable_store.go`; etcd pull requests [15237](https://github.com/etcd-io/etcd/pull/15237) and [17566](https://github.com/etcd-io/etcd/pull/17566); the 3.5.13 changelog | Holds in 3.7.4. In old releases a resumed watch could miss a membership change. **Fixed** in the manual, which named no minimum version. |
| A ping every 10 s is allowed | `embed/config.go`, `embed/etcd.go` | Holds: the minimum interval is 5 s. |
| A new token changes the cluster ID | `computeMemberID`, `genID` in `etcdserver/api/membership` | Holds. |
| Peers serve `/members`; a lost log panics with `tocommit(` | `etcdhttp/peer.go`; `log.go` in raft 3.7.0 | Holds. Neither is a public API. |
| A failed lease renewal reports an unusable etcd | `etcdserver/apply/capped.go`, `storage/quota.go` | Wrong under NOSPACE, which refuses only puts and lease grants. **Fixed**: members log `etcd refuses writes`; `TestExceededQuotaIsLoggedOnce`. |
| A successful read means that a swap can commit | The same | Wrong under NOSPACE. After a false suspicion or during a drain, a healthy pair sent its swap and stayed sealed until the alarm was cleared. **Fixed**: see [etcd-quota.md](etcd-quota.md). |
| Under NOSPACE, a delete succeeds and a create fails | `costTxn`, `storage/quota.go` | Holds in 3.7.4, measured with the alarm raised by hand: `TestNoSpaceAlarmRefusesOnlyRequestsThatAddData`. Creates, swaps and lease grants are refused and not applied. Reads, deletes and renewals succeed, and writes resume once the alarm is cleared. |
| etcd logs `compact tree index` before its index pass, on that goroutine and without a lock | `treeIndex.Compact`, `storage/mvcc/index.go` | Holds. It is no public API; `TestClientsLeaveTheOneCompactingMember` fails if it changes. |
| A read index followed by a serializable read equals a linearizable read | `Range` and `Txn`, `etcdserver/v3_server.go` | Holds: those are etcd's own two steps. |
| The read pacer may pass on every transaction for which it lists no range | `IsTxnReadonly`, `IsTxnSerializable` | Holds. A nested transaction goes through raft even if it only reads. One without operations is serializable in etcd itself, compares included; the directory client puts no compare at the top level. |
| Setting `Serializable` does not let a learner or an unauthorized client read | `Server` in `v3rpc/grpc.go`; `doSerialize` | Holds: the learner check runs before the pacer, on the unchanged request, and permissions are checked after the read index on both paths. |
| After NOSPACE for a swap's only attempt, a read decides its outcome | `v3rpc/quota.go`, `apply/quota.go`, `apply/capped.go`; the apply loop in `etcdserver/server.go` | Holds: the error comes either without a proposal or after the entry has passed the applier. |

### A run against a stock etcd (measured)

One member of etcd 3.4.16, the newest conda-forge build available, with a 4 MB quota; four
nodes, one gateway, eight streams of 160 tokens, and SIGKILL for one owner. In two runs, 3 and
5 sessions changed epoch. All streams were byte-identical to an uninterrupted one and ended
with full protection. The longest gaps were 30 and 41 ms.

Each run then filled etcd until NOSPACE. A running stream finished and a new turn was accepted.
A delete got 503, and a create just after the alarm succeeded. Release 3.7.4 does the
opposite for both; the source of 3.4.16 was not read. That release also does not list
`--compaction-sleep-interval`. No release between the two was run.

## Server-sent events

The source is a copy of section 9.2 of the WHATWG HTML standard.

| Assumption | Section | Verdict |
|---|---|---|
| EventSource reconnects after a 200 ends, and never after 204 or 503 | 9.2.2 | Holds. |
| It repeats its URL and adds `Last-Event-ID` | 9.2.3 | Holds. |
| A comment needs no blank line; one every 5 s is enough | 9.2.5, 9.2.7 | Holds; the standard suggests about 15 s. |
| JSON escaping keeps a token on one line | 9.2.5 | Holds: only CR and LF end a line. |
| An event truncated by a disconnect is dropped | 9.2.6 | Holds. |
| An `error` event without an ID keeps the resume position | 9.2.6 | Holds after an event with an ID. **Open** if it is the first event of a connection: read literally, the ID buffer starts empty and each dispatch copies it. Not tested in a browser. The Go client keeps its own position. |
| No byte order mark precedes the stream | 9.2.5 | Wrong. **Fixed**. |
| Every named event has data | 9.2.6 | Wrong: one without data is ignored. **Fixed** in the client. |
| The media type is in lower case | None opened; media types are case-insensitive | Wrong. **Fixed** in the client. |
| Lines end with LF or CRLF | 9.2.5 | A single CR is valid too. **Open**: the gateway never sends one, and a second search would slow the load generator's parser. |

The three cases of `TestStreamAcceptsStandardVariants` failed before the fixes. The gateway
produces none of them; only an intermediary could.

## The official Go SDK

Paths are in `github.com/openai/openai-go/v3` 3.105.0.

| Assumption | Source | Verdict |
|---|---|---|
| Completions, chunks, usage and models have all required fields | `chatcompletion.go`, `completion.go`, `model.go` | Holds. |
| The ten response events have the right names and required fields | `responses/response.go`, `shared/constant` | Holds. |
| A response has all required fields | `responses/response.go` | `access_programs` was missing, which the SDK tolerates. **Fixed**: it is null; `TestRequiredResponseFields`. |
| So does a failed response | The same | **Open**, and documented: `model`, `created_at` and the other saved options are lost with the session. |
| Tandem may use its own error codes and the incomplete reason `cancelled` | `ResponseError`, `ResponseIncompleteDetails` | They are outside the listed values, but decode as strings. **Open** for clients that validate enumerations. |
| A refusal nests `code`, `message`, `param` and `type` under `error` | `internal/apierror`, `internal/requestconfig` | Holds. |
| The SDK retries 409 but not 400 or 410 | `shouldRetry` | Holds. |
| Only a top-level `error` key fails a stream; comments are skipped; `[DONE]` ends it | `packages/ssestream/ssestream.go` | Holds. A response's `"error":null` is nested in its event. |
| A streamed GET sends `stream` in the body | `GetStreaming` | Holds. |
