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

## Second attempt

**The donor** now always gets the adaptive timeout. A used-up link budget does not delay pings, so the reason for the rejection above did not hold. A fixed allowance that grows with the prefix was rejected, because a donor that has evicted its blocks would then cost up to 1.2 s instead of 0.2 s.

**The lookup** missed if both index nodes stalled for over 250 ms. Its first round now also waits for as long as the input's prefill would take, up to 750 ms, even for nodes that have just become suspected. One answer still ends the wait, so only the silence of both costs anything. `TestSlowNodesKeepCacheHits` now passes.

| Three clusters on three cores, of which the hypervisor took up to 62% | Runs that missed a part of the prefix | That missed all of it |
|---|---|---|
| Before | 5 of 9 | 1 of 9 |
| After | 0 of 9 | 2 of 9 |

**Open.** At that contention, nodes were silent for about a second, and other checks failed too. We did not trace the whole misses. Each bounded wait for a cache has some contention that exceeds it.
