# Swaps when etcd is over its quota

> **Partly replaced** by [core-redesign.md](core-redesign.md) and [etcd-rack-burst.md](etcd-rack-burst.md): a drain no longer seals the session, and no read precedes the swap after a crash.

## Problem

A member reads the record before it sends a swap, so that an etcd outage leaves a healthy pair unsealed. Under the NOSPACE alarm the read succeeds and the swap fails. Every error counted as an unknown outcome, so rule 4 kept the pair sealed until the alarm was cleared. A drain or one false suspicion was enough. Without the fix, `TestRefusedSwapUnseals` (simulated) and `TestEtcdOverQuota` (real processes) fail.

## Is the error definite?

etcd 3.7.4 returns the same `ErrNoSpace` from three functions:

| Source | Applied |
|---|---|
| `quotaAlarmer.check` in `v3rpc/quota.go`, before the proposal | No |
| `applierV3Capped.Txn`, while the alarm is set | No |
| `quotaApplierV3.Txn`, for a write that exceeds the quota before the alarm is set | **Yes** |

So the error does not say whether the attempt was applied. It does say that the attempt is over, and a linearizable read then decides. It says nothing about other attempts of the same swap, which can arrive after the alarm is cleared.

## Options

| Option | Verdict |
|---|---|
| Treat the error as a refusal | Unsafe, by the third row and by earlier attempts. |
| A harmless write instead of the read before the swap | Doubles the writes of a rack's burst, and misses an alarm that starts between the two. Not built. |
| Fence earlier attempts, as for creates | The fence is a write, which is refused too. |
| Let coordinators refuse creates below the quota, to keep room for swaps | Would keep real failovers working too, but not on an existing etcd, and only until the room is used. Not built. |
| **Read after the error of an only attempt** | Chosen. The client reports `Refused` if the record is unchanged. The session counts that as "no swap sent" only for its first request. |

A swap that timed out before its refusal still seals the session until the alarm is cleared; rule 4 in internal/README.md states that limit. `TestRefusedRepetitionStaysSealed` detects the mutant that unseals there.
