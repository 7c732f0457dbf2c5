# Sessions reported full protection while no standby had their log

**Found by** an independent model-run check of the documented caveats.

**How it showed.** At 1 Gbit/s, a crash right after a drain paused 360 fully protected streams of 100,000 tokens for up to 3.8 s.

**Cause.** A failover waits until the new buddy has the log. After a drain or failover, many sessions lack a standby at once, and their logs together take longer than 3 s of the link budget. The status considered only the buddy.

**Fix.** While the logs that a node's standbys lack would take over a second to send, the running turns among them report `protection: repairing`. The documented rolling restart waits for that count to reach zero.

**Cost.** A rolling restart waits a few seconds longer for each such node.

**What remains.** A crash within that window still pauses the streams for as long. Each shorter pause would break another promise: the logs must reach a second node before the next token, at a tenth of the link.

**Test.** `TestFullProtectionWaitsForStandbyLogs` in the simulator.
