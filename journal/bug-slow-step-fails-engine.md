# A working engine counted as stuck during a slow step

**Found by** CI, where `TestConfigurations/unpaced_large_blocks` had three token gaps above 3 s.

**How it showed.** All four nodes logged "the engine made no progress for 500ms", three of them before the test's first fault, and handed their sessions to each other. The scenario uses about three cores, and six at its start. On two cores it showed the same.

**Cause.** The fake engine emitted one batch of events for a step of all sequences. With 50 sequences and 1 MiB blocks, a step writes 50 MiB of memory, which a new node touches for the first time. On a busy virtual machine those page faults took about 5 ms of CPU for each MiB, and steps took 0.6 to 1.9 s (measured). The node's own goroutines ran meanwhile, so no stall restarted the timeout. Each false failure discarded the step's work, and gave the next node more sequences and their rebuilds, so that its step was slower still.

**Fix.** There are two parts:

- The engine serves its sequences in round-robin order, and ends a batch after 4 MiB of blocks, as it does for prefill. It takes new commands between batches, so a resumed stream waits for one step instead of up to two.
- The node's check for a [single stuck sequence](bug-stuck-sequence.md) assumed one token for each sequence and step. An unpaced step has up to 16, so a slow engine seemed to skip the sequences that it had not reached yet. A sequence's tokens in one batch now count as one. The check can only fire later than before.

**Wrong guesses.** The test's report of replaced healthy nodes suggested the failure detector, or blocks ahead of commits on the link. The logs named neither.

**Failed attempts.** Smaller batches alone made it worse: 4 of 4 runs failed, with gaps of 4.4 to 6.4 s, because the check for single sequences fired instead. Serving resumed sequences first gained nothing in 7 runs.

**Measurements.** The runs on two cores were interleaved, four at a time, on a busy machine. CI gives a scenario about three cores.

| Version | Cores for each cluster | Failed runs | Runs with a false engine failure | Longest gap: least, median, most, s |
|---|---|---|---|---|
| Before | 2 | 4 of 14 | 8 | 1.5, 2.3, 8.4 |
| After | 2 | 1 of 21 | 0 | 1.1, 1.8, 3.9 |
| After | 8 for three clusters | 0 of 21 | 0 | 0.9, 1.2, 1.5 |

**Cost.** A step of over 64 default blocks has several batches. An engine that skips one sequence while it gives the others several tokens in a batch is noticed some steps later.

**What remains.** A gap cannot be shorter than a step and a rebuild, so an engine that gets too little CPU still pauses its streams. An engine process's events behind a block copy reach the node one at a time, and so still count singly.

**Tests.** `TestSlowStepEmitsEvents` and `TestOnlySkippedSequenceIsStuck`. Both failed without their part of the fix.

## Other scenarios under contention

Most of the long acceptance suite ran once with five scenarios on eight cores, at times beside other tests. Four failed. Only the first is fixed.

| Test | Failure | With three on eight cores |
|---|---|---|
| `TestPopularPrefix` | A conversation missed all or part of the cached prefix. | 4 of 34 runs failed |
| `TestConfigurations/agents` | Gaps of 4.7 s during a drain. Its gateway averaged a fifth of a core. | 4 of 4 passed, with gaps of up to 1.8 s |
| `TestConfigurations/two_buddies` | A status took 3.3 s, and 10 creates got `directory_unavailable`. | 1 of 1 passed |
| `TestPartitions/complete` | A status took 3.2 s, during a host stall of 1 s. | 1 of 1 passed |

The misses of `TestPopularPrefix` came from [a fixed timeout](bug-prefix-copy-under-contention.md).
