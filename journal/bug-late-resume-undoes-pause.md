# A gateway buffered a whole stream for a client that read nothing

**Found by** `TestSessionAPI/slow_reader_is_paused_and_loses_nothing`, which failed in 4 of 108 runs on three busy cores: "the gateway took 30001 events for a client that reads none".

**Wrong guess.** We first suspected a large receive buffer in the client's kernel. It held only 124 kB of the stream.

**Cause.** A stream pauses its call when its socket is full, and resumes it once the socket has drained and no event is left. The resumption runs on its own goroutine, because it waits for the tenant's backlog window. The next write could fill the socket and pause the call first. The late resumption then undid that pause, and a blocked stream never pauses again. The gateway kept all further events of the turn in memory. None was lost.

**Fix.** The stream marks its call as paused before it tells the router. A resumption checks that mark under the router's lock, and does nothing if it is set.

**Cost.** One more lock for each resumption.

**Tests.** `TestLateResumeKeepsBlockedStreamPaused`, which fails without the check. The first test then passed 108 of 108 runs, side by side with those above.
