# Fast and Hybrid at full size

## Problem

[Earlier runs](restore-limit.md#results) of these workloads were cut short. Two runs of Fast had counted 3 and 591
failovers from healthy nodes, and Hybrid had once paused for 1.9 s against a goal of 1.5. None of that was explained.

All figures are measured on guests with 32 AMD EPYC vCPUs, unless stated otherwise.

## The failovers were miscounted

Three whole runs of Fast at 69971ead, with five faults each, had none. An interrupted run, of a variant, counted 488. The report listed
a fault only once it had ended, so the victims of the one in progress counted as healthy. It now lists that one too. The
logs of the two old runs are gone, but both were interrupted.

## A promoted standby stopped its stream

With a second crash, Hybrid paused for up to **3.5 s**, although every turn had resumed within 0.9 s in that run. Its
stream stopped afterwards.

A standby first copies the snapshot of the turn's input, which the next turn may need. It should start that only once it
has the older blocks. But if the last chunk of its log held all of the output, it did not know yet that it lacked any. A
buddy drops such a copy, but recognized it by a field that each epoch resets. So after its promotion, the owner counted the
lag from a snapshot that was thousands of tokens old, and complete only with the whole context.

A buddy of a stream now drops a copy if it lacks older blocks, or if the snapshot is beyond its lag and not the latest.
Both follow from its present state.

**Wrong guesses.** The pause seemed to be the sum of several turns' prefills, because it grew with the stream's age in a
scaled-down run. The first simulated test passed without the fix, since the bug depends on where a chunk ends:
`TestPromotedStandbyDropsOutdatedSnapshot` fails for prompts of 3,750 to 4,050 tokens, but not 3,600 or 4,200.

These are three alternating runs of `tandem bench --workload hybrid --memory 28GiB --baseline 26s --fault pair-kill,successor-kill,successor-kill --faults 3`.

| Longest pause, ms | Before | After (a0c5f310) |
|---|---|---|
| Owner and buddy | 1,404, 943, **2,178** | 698, 515, **1,914** |
| Successor | 413, **2,000**; **1,641**, **1,947**; 1,032, 759 | 327, 475; 874, 223; 316, 771 |

Six earlier runs without the fix, with baselines of 20 to 28 s, had 234, 1,033, **3,510**, **1,736**, **2,136** and **3,280** ms for owner and buddy.

**One pause still misses the goal,** and its run kept no log. The likely cause is the first guess: the restore limit holds for each
rack, and this fault takes two. Three turns with 4,800 tokens of lag, and 0.12 s each to restore, take 1.8 s on one node (computed).
A lower `--pause-limit` would shorten that, for more snapshots.

The 1.9 s of a single crash did not recur in six runs. That run's first tokens were three times as slow as usual, as they are here
whenever a guest touches its memory for the first time, but that is no proof.

## Each kind of fault

These runs precede the fix. Fast had a baseline of 3 s and `--start-rate 100`, and each of its racks is one node. Hybrid's
alternated between 69971ead and 662c51a3, and a time limit ended the first before its last two faults.

| Longest pause, ms | Fast | Hybrid |
|---|---|---|
| Crash | 53, 59, 64 | 266, 178, 186, 164, 175, 174 |
| Freeze | 180, 181, 198 | 597, 392, 394, 387, 399, 439 |
| Rack | | 747, 459, 486, 564, 519, 571 |
| Owner and buddy | 433, 440, 574 | 215, 223, 207, 263, 216, 590 |
| Successor | 350, 321, 394 | 561, 575, **1,615**, 337, 429 |
| Drain | 62, 49, 56 | 342, 393, 394, 329, 162 |

No run had a wrong token, a lost session or a failover from a healthy node. A process group's crash was not run.

## The acceptance tests

These ran on 16 cores of a busy guest, before the fix. `TestHybrid` passed, with a longest gap of 380 ms. `TestFast` **failed** its first
run: the longest gap was 638 ms, but 6 of its 1,200 simultaneous deletes took 3.0 to 3.1 s. The store was a directory on a shared
disk, where one node's overwrites took 0.9 s each. With that directory on tmpfs it passed, with a gap of 370 ms and deletes of up to 1.8 s.
