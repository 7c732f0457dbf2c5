# A turn was billed in two periods

**Found by** independent model-run checks of the operator's tools and of the clients. No release had it.

**How it showed.** `tandem usage --until T` just after T, and `--since T` later, billed 2,211 and 2,700 tokens for 2,710.

**Cause.** The command selected each turn's latest record, and then compared its time with the period. That was a `running` record in the first report, and the final one in the second.

**Fix.** A period gets the difference between the usage recorded before its end and before its start, which no later record changes.

**Rejected.** Counting a `running` record only once it is old would keep one line for each turn. But a turn can wait for any time, as in an outage of etcd, and would then be billed twice again.

**Cost.** A long turn can have a part in two periods, so a report needs the logs from that turn's start.

**Test.** `TestUsageCountsEachTurnOnce`.
