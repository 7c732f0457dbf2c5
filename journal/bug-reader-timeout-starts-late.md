# A silent gateway's turns outlasted their timeout by 4 s

**Found by** `TestLostGatewayHasOneAbandonTimeout`, which had to allow for it.

**How it showed.** The unstored turn of a gateway that had lost power was cancelled after `--abandon-timeout`, but stayed in memory and in its tenant's quota for 4 s more.

**Cause.** The time for which an interrupted reader may return started when the owner suspected the gateway, which takes 4 s of silence.

**Fix.** It starts at the gateway's last answer. The cancellation itself was on time: with a timeout of 5 s, real processes cancelled after 5.2 s when the client had left, and after 5.4 s when its gateway was frozen.

**Cost.** None.

**Test.** `TestReaderTimeoutStartsWithSilence`.
