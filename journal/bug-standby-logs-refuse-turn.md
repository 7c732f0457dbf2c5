# Standbys' logs refused a large next turn at every retry

**Found by** an independent model-run check of the fixes to the core. It was a regression of f002d0d, which kept [a next turn's log](bug-standby-drops-last-log.md) within `--memory`.

**How it showed.** The logs of idle sessions, with those of their standbys, filled 31/32 of nodes with 16 MiB. A next turn with 400 KB of input got 503 at each of 10 retries 1 s apart, in 3 of 5 runs. Retries 20 ms apart were admitted.

**Cause.** f002d0d put the log's part of the growth into `Reserve`. An owner or buddy on which it did not fit beside the voting logs refused the turn, and started the resignations that would let a retry succeed. But nothing held the space that they freed, and owners offer new standbys after 250 ms. The refusal also moved the session to nodes that had freed nothing, and owner and buddy each needed a refusal of their own.

**Fix.** f002d0d is undone. The old bug is milder: a node exceeds `--memory` by at most such logs, for one round trip.

**Options, not built.**

- Keep the turn pending on owner and buddies until the resignations end, and hold the space until its `Append`. That is the likely fix. It needs a deferred `ReserveReply`, and a timeout for a standby whose members are silent.
- Hold the space for some seconds after a refusal, and do not move the session. The client would still get up to one 503 for each member.

**Tests.** `TestStandbyLogsRefuseNoTurn`. `TestLongTurnLogsStayWithinMemory` shows the old bug, and is expected to fail.
