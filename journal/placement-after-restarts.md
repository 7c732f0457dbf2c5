# Placement after racks and nodes return

## Standbys on a member's rack

While one of three racks is away, each new standby must share a rack with its owner or buddy. It stayed there after
the rack's return, so the next rack's crash took a member and the standby together.

| Option | Decision |
|---|---|
| Leave it | The first choice, because a fourth rack avoids it. But three zones are a common layout. |
| Replace the buddy by a learner on the returned rack, which keeps a complete standby throughout | Not built. That rack would back every session, and run out of takeover reserve. |
| Replace the standby, one running session of a node at a time | **Kept.** That session has two complete copies, not three, during its copy. |

`tandem bench --workload dense --nodes 6 --racks 3 --streams 48 --block-size 4096 --fault rack-kill --faults 3`
ran alternately three times, on three cores. The first crash of each run does not differ.

| The second and third crashes | Before | `ab18e52` |
|---|---|---|
| Added pause, ms | 40, 47; 61, 56; 32, 50 | 7, 5; 4, 7; 12, 8 |
| Two copies, s | 2.6 to 3.3 | 0.06 |

No standby moves while another of the node's is incomplete, so none does with `--log-only-standbys` or full memory.

## The stall of a returned node

Dense's drain [added 19 ms](dense-pauses.md), and we suspected the handovers, etcd or the processor count. All three
guesses were wrong. The longest gaps came in the second after the drained node's exit, and not after a run's first drain. In a profile, the
node that had returned from the previous fault was busy for up to 350 ms without a break. Every owner had selected it as a
standby, and each log costs about 3 ms: half for the keys of its blocks, the rest for indexing and page faults. Logs of running
sessions were limited only for each source, so tokens queued behind up to eight of them.

`tandem bench --workload dense --nodes 6 --streams 660 --fault drain --faults 4` ran alternately on eight cores. Each row
adds to the one above.

| Change | Added ms; semicolons separate runs | Median |
|---|---|---|
| None | 3, 9, 11, 8; 14, 13, 26, 6; 6, 8, 31, 12 | 10 |
| A context's unshared keys are appended in one loop: 1.3 ms instead of 2.0 | 2, 6, 14, 8; 7, 12, 6, 14 | 8 |
| **These logs share the limit of four requests that repair has** | 3, -1, 1, 1; 3, 6, 9, 3; 3, 8, 7, 23 | 3 |
| A limit of two; not kept | 7, 2, 9, 28; 7, 0, 14, 6 | 7 |

Standbys were complete after 4.2 to 4.5 s in the first three rows. A crash added a median of 15 ms before and 11 after.
The price is that two silent sources can hold all four requests for 600 ms, and delay a turn's long input.

## Idle sessions in a rolling restart

With full memory, [prefill was 1.25 to 1.94 times the minimum](prefix-lookup.md#full-memory). Real runs were too
noisy to compare remedies, so we simulated 60 agents on 8 nodes at 40 Gbit/s, with one token standing for 16.
After 10 minutes a rack was lost for 20 s, 2 minutes later every node was drained in turn, and 2 more minutes followed.
After that, the first node was a member of sessions that needed six times its memory, and the last of none.

| Mean prefill over the minimum; duration of the restart | 5.6 GB a node, 12 seeds | 8 GB, 9 seeds |
|---|---|---|
| No fault | 1.035 | 1.028 |
| Unchanged | 1.45; 55 s | 1.042; 49 s |
| A standby that has evicted blocks is not preferred as the new buddy | 1.33; 50 s | |
| **An idle session's standby is preferred only if it is complete** | 1.24; 66 s | 1.033; 91 s |
| Buddies and standbys also avoid nodes whose contexts exceed their memory | | 1.032; 121 s |

The kept rule needs no new field in a frame. Its price is a longer drain, because more copies go to the few empty nodes.
In three alternating real runs, with 400 MB a node, prefill was 1.17, 1.30 and 1.31 before, and 1.03, 1.14 and 1.35 after.
So **1.05 is still missed when the live contexts nearly fill the memory**. By our estimate they took 80% of 5.6 GB, and
so over 100% of what remained without a rack.

**Wrong guess:** the first simulations lost whole contexts on branches even with ten times the memory. The scaling had
caused that: a gateway's affinity grows with the square of a prefix's bytes. The table scales that unit too. Those runs did show
that a branch on a node with a busy link gives up its copy after 200 ms and prefills, which is the intended trade.

Moving idle sessions in the background was not built. At 10 Gbit/s, filling a node of 123 GB takes 16 minutes, and
cached conversations end sooner than that.

## Branches just after a failover

The [independent check](repeat-after-lossy-links.md) saw three branches prefill old tokens within 0.4 s of a crash. One got 10,000 of
43,696 tokens from the cache. From the logs and the code we inferred two causes, and fixed both without reproducing the runs. The
new session asked for its parent's blocks in the epoch that the hint had, and the owner refused any other epoch, although only
logs need that rule. It also asked only the hint's owner, which had crashed, and never the buddy.

One cause probably remains: a branch on its parent's repairing buddy asks for no copy if the buddy has about as much as the hint proves.
That cost 927 tokens.
