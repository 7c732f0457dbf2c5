# A cache hint expired while its session was in use

**Found by** an independent model-run check of the clients, without any fault. After a turn that lasted over `--idle-timeout` plus 10 minutes, 15 of 24 resent histories had no cached token on 8 nodes. With turns of 10 s all hit.

**Cause.** An index node keeps a hint for that long from its arrival, and the gateway sent it only when the turn started. For the same reason, the index nodes of a system prompt forgot a conversation that had been in use for that long, because only its first turn is sent to them.

**Fix.** The owner publishes the hint again after each 5 minutes of use, so it outlasts the session. A hint from the gateway at the turn's end was rejected: a background turn has no gateway then, and the system prompt must also be found while the turn runs.

**Cost.** Up to four hints in 5 minutes for each session in use, which can open connections to their index nodes. In a cell of over 32 nodes, only a sample of the sessions renews the hints of a system prompt, as after a failover. An owner of 6a90e0b renews none.

**Test.** `TestHintsOutlastLongUse`, on the simulator's clock.
