# Cluster-wide quotas

## Problem

A tenant's quotas on streams and context bytes apply to the whole cluster, but admission happens on
any of many gateways. An agent at its limit also starts its next turn the moment that the last one
ends, so quota must be free before the client sees `done`. Nodes know the true usage, but their
reports are 0.25 to 10 s old, and a report does not say which turns it includes.

## Options

The first four were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| A counter in etcd | Two more writes for each turn, on one key for each tenant. Turns would also stop during an etcd outage. |
| Reports alone | A burst passes unchecked, and a finished turn blocks its successor until the next report. |
| Gateways publish their own counts | A turn continues without its client, and an idle session has no gateway. |
| Reports plus recent local admissions | A turn counts twice once a report includes it, so a tenant is refused below its limit. |
| A local estimate, confined by reports | Chosen. |

Local changes move the estimate at once. Reports only clamp it, to the range from the reported total
less recent local decreases to that total plus recent local increases. If every change is local, the
truth is inside that range whichever changes the reports include, so the clamp does nothing.
`TestLimitsAreExactThroughOneGateway` checks each admission against the truth, with four simulated
nodes whose reports are late and out of phase; it passed 2,000 random histories of 300 steps.

## What failed

1. **The first upper bound counted all recent increases.** A steady flow of short turns then kept
   the range so wide that usage freed elsewhere, by expiry or through another gateway, stayed charged
   for as long as the flow lasted. `TestExpiredSessionsAreFreedDespiteShortTurns` fails on that
   version. Now a refund also reverts its session's increase.
2. **Turns whose client had left were handed over to the reports.** The same wide range could hide
   them. Now the gateway polls their status twice a second. A reader would be cheaper, but would keep
   the turn from being abandoned.
3. **Deleting a running session refunded it in two parts:** the stream's error returned the unused
   tokens, and the delete returned the context from an earlier status call. Tokens generated between
   the two stayed charged (2 of 1,024 bytes, in a test on two cores). Now the charge records the
   session's whole size, and whichever comes first frees it.
4. **A repeated POST at the limit would have got 429 on another gateway**, although it starts
   nothing. Before a refusal, the gateway now checks whether the turn exists.

## What remains

The lower bound is weak while a gateway finishes many turns, so a tenant with short turns on several
gateways can approach its quota on each. That errs toward admitting. The errors toward refusing are
temporary: a crashed node's report counts until its lease ends, and reports do not change while etcd
is down.

## Once requests could continue a session

The gateway used to compute a turn's cost from the size of its input. That broke in four ways when
conversations began to continue in one session:

- A request resends 100,000 tokens and adds 500. Charged in full, a conversation at 60% of the quota could
  never take its second turn. The gateway learns only from the reply whether the request continued anything.
- Logs hold tools and metadata, which are in no block.
- A finished chat stays as a cache that its tenant can neither see nor delete.
- Without `max_tokens`, a turn could generate a million tokens, or 4 GiB.

A status call before each admission would only tell the size of a candidate session. Instead, the gateway
sends what remains of the quota with the request. The node, which has the tokens and the log, refuses or
states the exact cost in its reply. The gateway's estimate now lasts only until that reply, to keep
concurrent requests from spending the same remainder. It counts the whole input, so near the limit a
request can be refused during another's admission although both would fit.

A turn counts 1,024 tokens ahead. The price is that the quota is no longer a hard bound on memory. Ending
a turn at the quota would keep that bound, but would make an answer depend on the tenant's other requests.
