# Benchmarks at production density

> **Partly replaced** by [measuring-recovery.md](measuring-recovery.md): the baseline precedes the first fault, and a fault's window includes the victim's return.

## Problem

The published crash pause of 62 ms came from 16-token prompts, and the agent workload used
the session API, which never resends a history. Both hid the faults that matter. A pause
was also reported without the gaps that the same machine shows with no fault.

All figures are measured on loopback against commit 4db5984, on a 32-core machine with other
work at a load average of 4 to 21. They check the instrument and are not results.

## Decisions

**One generator for both versions.** `--binary` changes only the members. The generator
has its own copy of the fake models' prompt template, so a change of it fails the run.

**The baseline follows the fault.** Its length is known only after the recovery. Measuring
it while the victim is still down would save time, but the survivors are busier then, which
would flatter the difference. So the victim returns first. Metrics are read as often as during
the fault, because those reads cost the nodes CPU. In a fleet, faults have a fixed schedule
and the baseline precedes them.

**Long contexts are prompts.** Generating 100,000 tokens takes 42 minutes. A prompt's log
has 5 bytes a token and a generated one's 12, so these logs have 0.5 MB, where an agent with
five input tokens for each output token has 0.6 MB (computed).

**The minimum prefill** of a request is what follows its common prefix with the conversation's
previous request; a tenant's system prompt counts once. As a check, `previous_response_id`,
which reuses the whole conversation, gave 1.023 times the minimum over 130 turns. Resent
histories gave 10.8 over 39 turns, at a mean context of only 25,500 tokens.

**Idle sessions share 128 workers** instead of a goroutine each at 500 a second. 100,000 took
41 s on 4 nodes, against 200 s (computed). The first 65,000 took 11 s. The nodes then used
0.854 cores each, which agrees with an earlier measurement of 0.85 by other means.

## Waiting on the sockets

The polling loops slept for 1 ms between reads. They now wait in `epoll_wait`, with a timeout
of 1 ms so that stalls are still measured. Median first token of a turn with 8 input tokens,
three alternating runs:

| Variant | 8 streams, ms | 400 streams, ms | Generator's µs a token, 400 streams |
|---|---|---|---|
| Sleep | 3.49, 3.38, 3.33 | 3.86, 3.74, 4.96 | 21.9, 20.2, 27.6 |
| Wait | 2.83, 2.70, 2.55 | 3.09, 3.29, 4.16 | 22.4, 23.7, 25.3 |
| Wait, 50 streams a loop instead of 400 | 2.49, 2.60, 2.54 | 3.08, 3.78, 4.22 | 36.8, 46.5, 41.1 |

The gain is about 0.7 ms. With instant prompts there was none (2.0, 2.4, 3.3 against 2.6, 2.4,
3.0 ms), probably because that first token arrives with the response's header.

**Wrong guess: waiting costs much CPU.** A switch kept the sleep for cost runs. It saved nothing
at 400 streams (21.1, 20.3, 21.9 µs against 20.6, 20.1, 22.5), so it was removed. More loops
bought no latency either. `net/http` was not built again: it was measured at
[34 µs a token](load-generator.md), and a fleet reads 12 million a second.
