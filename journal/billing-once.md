# One turn and one bill for each request

> **Partly replaced** by [billing-the-log.md](billing-the-log.md): there are no periodic records, and a turn without its gateway is free.

## Problem

Outside checks of 6a90e0b found three kinds of wrong bill. A continuation whose owner and buddy stalled
for 2.5 s ran there and in a new session. A chat turn outlived its gateway by 60 s, and each move restarted
that timer: 2,444 tokens were billed for 40. A gateway's stale count outranked a finished turn's record,
and a killed member could leave none.

## A turn that nobody is told of

The options were compared by reasoning, and the last was built.

| Option | Result |
|---|---|
| Fence the first attempt in etcd, as for a create | Every turn would need a read or write of etcd. |
| Give both attempts one usage ID | Both still run, and nothing says which record is right. |
| Cancel when the gateway declines the late reply | A turn of one token has ended by then. |
| Generate nothing until the gateway confirms the reply | One round trip, which overlaps the prefill. A turn with a token is known to be confirmed. |

The first version declined every reply to a call that had ended. The simulator's engine rollout then
stalled: a client of the session API had disconnected before its reply, and its turn waited 60 s on a
draining node. A disconnect is no refusal, so the router now confirms such a turn. A turn that can be
resumed also counts as confirmed after 1 s without any answer, because its client may have had a 200.

## A turn without its gateway

A refused connection proves a crash, and cancels the turn at once. Silence proves nothing within a
second: the link may be cut, and a relay may follow. So silence only suspends generation, which bounds the
bill, and cancels after 5 s.

The timers and the position of the written records travel in each checkpoint, in about 4 bytes. Log
entries were the alternative, but an older owner would leave them stale. A record counts as written only
when the log has accepted it, so a stalled log loses nothing in a crash.

[usage-records.md](usage-records.md) rejected periodic records because every turn would have several lines. With the first
at 55 s, only long turns do.

## Idempotency keys

| Option | Result |
|---|---|
| Find the turn through the prefix index | That is only a hint, so two gateways can start two turns. |
| A pointer in etcd from the key to a turn of a continued session | It keeps one log for a conversation, but needs a second commit protocol between pointer and turn. |
| The key names a new session | Chosen. Put-if-absent and replay exist already. Blocks are shared as for a branch. Each turn costs a create and a copy of the log. |

The Python SDKs (openai 3.80.0, anthropic 2.25.0) send no key by default and obey `X-Should-Retry`.
Anthropic's retries 408, 409, 429 and 5xx. So a lost turn is now 503, and a reused key's 409 forbids the retry.

## Measurement

One run of each version, on three cores of a busy, shared machine, before cells existed: 9 nodes, 4 gateways
and 160 streamed chat conversations, half of them with keys. In 30 s, four nodes froze for 2.5 s, a node and a
gateway crashed, another of each froze, and a node drained. A script compared every line of the logs with
what the clients had received. The changes were not measured separately.

| | 6a90e0b | After |
|---|---|---|
| Completed requests | 2,643 | 2,663 |
| Attempts whose request had several usage IDs | 36 | 0 |
| Completed requests with a line that differs from their usage | 17 | 0 |
| Completed requests with several lines | 57 | 0 |
| Most undelivered tokens billed, of at most 150 | 142 | 12 |
| Cached share of later turns' input, without and with a key | 94.5%, 94.4% | 94.4%, 94.0% |
| Time until `/readyz` fails, with all nodes frozen | 1.49 s | 0.81 s |

6a90e0b ignores the key, so its counts include the clients' retries.
