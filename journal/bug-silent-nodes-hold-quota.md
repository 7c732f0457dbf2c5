# Turns on silent nodes kept their tenant's quota

**Found by** an independent model-run check of the clients.

**How it showed.** A turn's owner and buddy froze, and its stream ended with `session_unavailable`. That gateway then answered the tenant with 429 for as long as the nodes were silent, although no node reported a turn.

**Cause.** A gateway counts the turns that it has started until it learns of their end, whatever the nodes report. It could not learn of this one's for 10 minutes.

**Fix.** When no node answers for a turn, the gateway stops counting it. The turn then counts only while a node reports it.

**Cost.** A turn that continues after such an outage frees its stream with the next report, and not at its done event.

**Test.** `TestSilentNodesHoldNoStreamQuota`.
