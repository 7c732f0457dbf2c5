# Copies of a cached prefix ended early under CPU contention

**Found by** `TestPopularPrefix`, of which 4 of 34 runs failed beside other scenarios.

**How it showed.** Conversations with a cached system prompt of 20,000 tokens prefilled part of it again.

**Cause.** A node stopped copying a donor's blocks once that was 200 ms behind the speed of a typical prefill. Under contention, the prefill is as slow as the copy. With three such clusters on three cores, an instrumented build logged 166 copies that ended in this way, no suspected donor, and no lookup that timed out without a result.

**Fix.** A node that has itself stalled in the last 10 s gives the donor the adaptive timeout as well.

| Extension of the deadline | Failed runs, three clusters on three cores |
|---|---|
| None | 9 of 15 |
| Always the adaptive timeout | 0 of 18 |
| An estimate from the node's own stalls | 3 of 17 |
| The adaptive timeout after an own stall (kept) | 3 of 15 |

**Rejected.** The unconditional version also waits longer on a full link, where a prefill is faster. With it, seed 498 of `TestFullLinkKeepsPauses` ended in a drain timeout, whose moves were finishing 0.1 s before the deadline. We did not establish that the longer copies caused it.

**Wrong guess.** An earlier trial of this fix was dropped, because both versions passed 14 of 14 runs with too little contention.

**Cost.** After a recent stall, a slow or frozen donor holds a first token for at most 1.2 s instead of 0.2 s, unless it is suspected earlier. No running stream waits for a donor.

**Test.** `TestPrefixCopyWaitsLongerUnderContention` fails without the fix.

**Open.** With one core for each cluster, the test still fails at times. A lookup still misses if both of its index nodes stall for over 250 ms (`TestSlowNodesKeepCacheHits`). Such a stall has no history from which a timeout could adapt, and looks like a dead node. A fixed wait of a second would apply to each of up to two anchors in two groups of cells, and so could exceed 3 s. We did not build it.
