# Three effects of full memory

An independent model-run check of earlier fixes found these.

## A reserved turn was suspended

A turn that had reserved its `max_tokens` got `session_unavailable` beside turns without a limit, because a full node suspended the turn with the highest UID. All nodes now order turns by whether they have reserved all their tokens, and only then by UID. The test is `TestReservedTurnIsNotSuspended`.

The cost: during an upgrade, a full node of the previous release can suspend another turn than its peer does. Both turns then wait until memory is free or that node drains.

## Survivors of two crashes paused for 5 s

They needed the memory of the sessions that must end, and none may end before the crashed nodes' registrations have expired. A failover that has found no memory for 2 s now suspends its turn, which frees as much as its end would. It asks no full node again until those registrations have expired, or it would take what others have just freed.

Of 67 streams, 52 then resumed within 3 s, against 38, and 14 ended instead of 18. The tests are `TestSurvivorsOfTwoCrashesResume` and `TestYieldingSessionsUseNewNodes`. The first version of the former expected a perfect packing, which the random order of the sessions does not give.

**Rejected.** Ending each such session once the proof is there, without another search, would give the previous release's behaviour. It would also end sessions that a restarted node or a finished turn could save.

**What remains** (`two_crashes_with_full_memory`). `protection_lost` takes 5 s, because a refused connection does not prove a crash. A session that the last search saves, one in each of five runs, pauses for those 5 s or until its own node has memory again.

## Next turns are refused after an upgrade

With 5,600 one-token sessions on four nodes of 16 MiB, 40 of 40 next turns got 503 (`upgrade_with_full_memory`). This is open. A session now counts its real heap, so the inherited ones alone reach the limit that leaves the reserve for repair. The refusal is therefore what admission promises. Counting less would exceed `--memory` again, and admitting the turns would let one crash end sessions. The remedy is more memory or a shorter `--idle-timeout` before the upgrade. It takes about 180,000 tiny idle sessions for each GiB of a node.
