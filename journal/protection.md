# Protection after a failure: log first, two buddies, or hold

> **Partly replaced** by [core-redesign.md](core-redesign.md): by default a standby has the blocks too, so a second failure costs no rebuild.

## Problem

After a failure a session has one complete copy. It can resume as soon as a new buddy has the log, keep a second buddy all along, or wait for the copy. All three are built: the default, `--buddies 2` and `--hold-until-copied`.

## Method

Measured at 2b625d0, each cell on its own 4-core virtual machine. Blocks and link are both scaled down 16 times, so 0.625 stands for 10 Gbit/s; logs are not scaled.

```sh
tandem bench --nodes 8 --workload agent --streams 32 --prompt-tokens 100000 --turns 60 --seed 1 \
  --instant-prompts --block-size 4096 --memory 3G --link-gbps 0.625 --faults 3 --fault-interval 8s --fault kill
```

`--fault double-kill` kills a second node during the repair. Cells are the median (worst) of three faults.

| Design | Gbit/s | Pause | Full protection, s | Pause at a second failure | Wire / block bytes | Peak link share |
|---|---|---|---|---|---|---|
| Log first | 10 | 61 (209) ms | 21 (24) | 21 (22) s | 1.046 | 9.2% |
| | 25 | 59 (60) ms | 6.0 (6.9) | 21 (45) s | 1.041 | 8.8% |
| | 100 | 66 (102) ms | 2.3 (2.6) | 20 (29) s | 1.036 | 8.7% |
| Two buddies | 10 | 588 (1,036) ms | 32 (35) | 0.93 (1.06) s, two faults | 1.076 | **16.8%** |
| | 25 | 106 (132) ms | 8.0 (9.6) | 0.37 (0.62) s | 1.059 | 9.7% |
| | 100 | 95 (97) ms | 3.2 (3.5) | 0.12 (0.14) s | 1.052 | 8.9% |
| Hold | 10 | 26 (31) s | 26 (31) | 54 (64) s | 1.047 | 9.0% |
| | 25 | 7.2 (7.5) s | 7.2 (7.6) | 18 (28) s | 1.039 | 8.8% |
| | 100 | 1.5 (1.7) s | 1.7 (1.7) | 20 (30) s | 1.037 | 8.8% |

Two buddies send every block twice and hold three copies instead of two. They never rebuilt a block; the other designs rebuilt 50,000 to 106,000 in each series of second failures. No token was wrong. With two buddies at 10 Gbit/s, the third double failure was still repairing when the benchmark's wait of 2 minutes ended.

## Decision

Log first is the default: it has the shortest pause at every link speed, for the least traffic and memory. Two buddies ship for those who cannot accept a rebuild.

Holding stays as a switch, but we had overrated it. We expected it to protect against the second failure, and it does not: the copy is incomplete for just as long, so that failure still costs a rebuild. It only guarantees that nothing is delivered meanwhile.

## What the comparison found

The first round peaked at 10.3 to 14.7% of the link in most cells at 10 Gbit/s. Senders paced logs but receivers did not, and many survivors send to one node at once. A large log now needs the receiver's grant.

The excess that remains, with two buddies, is the rule that a paused stream's log waits for one second at most. A failover sends the log to both buddies, even the one that has nearly all of it. At full scale these logs are 16 times smaller against the budget.
