# Copies that cause failovers

## Problem

With the voting standby and the background queue (21c1d57), the loss of one of six racks on 240 nodes still collapsed: the longest pause was 81 s, and about 35,000 sessions failed over from healthy nodes. This was one run on separate machines, whose network shares the hosts' cores.

The logs gave the order of events:

1. The 12,000 urgent failovers ended after 1.1 s.
2. Each of those sessions then needed a new standby, with a log of 1 MB and 6,250 small blocks.
3. From 1.5 s on, the slowest hosts were suspected after 600 to 850 ms of silence. Their processes had not stalled. Their packets waited in queues.
4. Each false failover needed another copy, and some sessions reached epoch 17.
5. Buddies that were still incomplete took over and recomputed their contexts, for 10 s each and one after another.

The link budget was never reached: its peak use was 56%. A budget in bytes protects only a network that really carries it.

## Reproduction

The simulator got a queue for each host, with a rate below the budget. In `TestRackLossOnSlowHosts`, 18 nodes in 6 racks lose one, and a third of the hosts are slow. Sizes and rates are a tenth of the real ones. Each cell is one simulated run, and counts the failovers from healthy nodes.

| Change | 60 logs a node, hosts at 10% of the budget | 15 contexts of 2.5 MB, hosts at 15% |
|---|---|---|
| None | 340, with pauses over 3 s | |
| The receiver spaces its requests to a source by the delay to it | 430, with pauses over 3 s | |
| The sender's queue counts a copy by its size | 6 | 16, longest gap 2.4 s |
| Both | 6 | 5, longest gap 0.59 s |
| The sender's change, and log requests of a quarter of the size | 0 | 27, with pauses over 3 s |
| All three | 0 | 3, longest gap 0.50 s |

With hosts at 5%, every version collapsed. One full request then takes as long as the failure timeout.

**Wrong guess: control by the receiver suffices, as in LEDBAT.** A pair of nodes copies only two or three logs after a rack's loss, and the first two requests carry a whole log. The control learns of the delay when the pair has nothing left to send. It works for long copies, and only the sender knows that fifty short ones are coming.

**The receiver's control first covered the logs of new sessions too.** With round trips of 30 to 60 ms it took the jitter for congestion, and 61 of 100 creates took over a second. It now paces only what no client waits for.

**Single late samples counted at first.** On two busy cores, copies then crawled and four fault tests failed. The delay is now the least of the last four samples, as in LEDBAT. With hosts at 15%, that gives 17 false failovers and a gap of 0.95 s, against 95 and 2.8 s without the receiver's control.

The delay is that of a ping on the control connection, which waits behind the same logs and the same locks as a token. The kernel's round trip was rejected because delayed acknowledgements add up to 40 ms to it, and it omits a saturated process. The time to a request's answer was rejected because it includes the sender's wait for its own budget.

## The size of a request for a log

With all three changes (8039afe), the same fault on 240 nodes paused streams for 1.8 s, and nothing was recomputed. But the ramp's first tokens took 12.6 s at p99 instead of 4.9 s: new sessions' logs shared the smaller requests, and their priority, with the logs for standbys. A standby now fetches its log at the priority of repair, which the receiver paces, and the others have full-size requests again. `TestRackLossOnSlowHosts` still has no false failover.

## Cost

On slow hosts, three copies of large contexts take longer: 34 s instead of 24 s with hosts at 25% of the budget. Where the delay stays under 25 ms, the receiver's control does nothing.

[recovery-on-separate-machines.md](recovery-on-separate-machines.md) has the runs on separate machines.

## A window replaces the spacing

With [three voters](three-voters.md), each session of a lost rack needs its new follower at once, and the spacing no longer sufficed. It learns of congestion from pings, after the first full-size requests have filled the queues. The receiver now keeps a window for each source. The window starts at 1/32 of a request, doubles with each timely answer and halves with each late one. The ping's delay is no longer measured.

Each row is six simulated seeds of `TestRackLossOnSlowHosts` with large blocks.

| Control | Longest gap, ms | Seeds with false failovers |
|---|---|---|
| 369a5d5 | 536 to 657 | 1 |
| Three voters, with the spacing | 575 to 957 | 3 |
| The spacing with a slow start | 526 to 662 | 1 |
| A window, late by the answer's absolute time | 310 to 340 | 0 |
| A window, late relative to the fastest answer, halved after two late answers | 439 to 474 | 1 |
| The same, halved after each late answer (chosen) | 390 to 474 | 0 |

The absolute time was rejected because every answer on a long path would be late. Three copies are complete after 20 to 25 s, against 30 to 37 s on 369a5d5.

With hosts at 5% of the budget (`TestRackLossOnSlowerHosts`, one seed), the window cut the false failovers from about 600 to 66. The rest ended when a spare's log no longer waited behind blocks, and the longest gap is 588 ms.

## Overloaded gateways

On 2,000 nodes (2cd604e), the ramp collapsed in another way. The first symptom was that nodes suspected gateways after 4.4 s. Within 20 s, nodes declared themselves unhealthy and moved 350,000 sessions, mostly idle ones, and only then did they suspect each other in large numbers.

Our reading is that a node counted its backlogs towards the saturated gateways as slow paths, and had more of them than each gateway had within one cell. A node now judges itself only by its paths to other nodes. A transcript of `protocol/link` reproduces the wrong verdict. The fleet has not run again, so it is unknown whether this was the only cause.

Not changed: an unhealthy node still moves its idle sessions too, although no client waits for them.

## Short inputs that stopped long ones

The acceptance scenario `prompts_saturate_link` has 100 clients on a link of 0.1 Gbit/s. A drain in it made no progress for two minutes, and ended only when the load did.

**Wrong guess: logs waited behind the copies of whole contexts.** Separate lanes for logs and blocks changed nothing in three runs, and made a simulated pause exceed 3 s.

The clients' record showed the cause: inputs of a few hundred bytes had waited for over a minute too, so the whole class of inputs and repairs got no budget. An input within the lag bound streams at once, and its blocks then had the priority of generated ones. Admission bounds only generation, so clients that sent short inputs in a loop could fill the link at that priority. An input's blocks now keep their own priority after the first token, unless the stream is about to reach the lag bound.

| | Scenario, s | Longest first token, s | Longest gap, ms |
|---|---|---|---|
| 6a90e0b, one run | 65 | 63 | 532 |
| Before, with the separate lanes, three runs | Failed after 140 to 153 | 138 to 151 | 251 to 282 |
| After, two runs | 25 to 27 | 23 to 24 | 281 to 282 |

These are test runs on a busy machine. 6a90e0b had the same priorities; we did not find out why it suffered less.

## Long paths, and the burst of a failover

The window ended at two requests of 512 KiB, which is 1% of the budget of 400 Gbit/s at a round trip of 20 ms (computed). It now grows on, by each timely answer, to twice the budget's bytes for the fastest answer. In `TestCopyFillsBudgetOfLongFastPath`, one copy has over 90% of that budget from 0.4 s on. The receiver's bucket reserves each answer in advance, so above about 30 ms the rate falls with the round trip (computed).

With hosts at 5% of the budget, only seed 0 had been free of false failovers. Each cell lists four simulated seeds.

| Version | Failovers from healthy nodes |
|---|---|
| Before | 0, 74, 65, 6 |
| With [held acknowledgements](one-frame-a-step.md), since removed | 0, 0, 0, 10 |
| The same, and answers are late relative to the least round trip of pings (rejected) | 0, 0, 103, 196 |
| The same without that, and a `Prepare` carries only the uncommitted tail | 0, 0, 0, 0 |

**Wrong guess: the copies' baseline was inflated by a queue.** The first false suspicion came 85 ms after the crash, before any copy. A slow host's queue was full of `Prepare`s, each with 512 bytes of log that its receiver already had.

The final version, without held acknowledgements, ran only seeds 0 and 1. **Seed 1 still has 44**, with a longest gap of 0.56 s, and is an expected failure. It had none without the shared window, which may be chance.
