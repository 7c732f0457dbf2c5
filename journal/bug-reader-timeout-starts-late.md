# A silent gateway's turns outlasted their timeout by 4 s

**Found by** `TestLostGatewayHasOneAbandonTimeout`, which had to allow for it.

**How it showed.** The unstored turn of a gateway that had lost power was cancelled after `--abandon-timeout`, but stayed in memory and in its tenant's quota for 4 s more.

**Cause.** The time for which an interrupted reader may return started when the owner suspected the gateway, which takes 4 s of silence.

**Fix.** It starts at the gateway's last answer. The cancellation itself was on time: with a timeout of 5 s, real processes cancelled after 5.2 s when the client had left, and after 5.4 s when its gateway was frozen.

**Cost.** None.

**Test.** `TestReaderTimeoutStartsWithSilence`.

## A client that left before the reply

**Found by** seeds 9 and 214 of `TestEnginesAreReplacedNodeByNode`, in which a drain waited for a suspended turn.

**Cause.** An unstored turn whose client has left is cancelled after 5 s, if its gateway does not erase it first. The owner learned of that only from the close of a reader. A gateway whose client left before the reply confirms and then declines the turn instead, which left it the whole `--abandon-timeout`.

**Fix.** A decline of a claimed turn counts as such a close.

**Test.** `TestTurnOfEarlyDisconnectEndsSoon`.
