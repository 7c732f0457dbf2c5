# One request stopped the sweep, or made it read everything again

**Found by** two independent, model-run checks, and a review of the design.

**How it showed.** After one unanswered listing, no sweep followed in 180 s, and by the constants none would have for 66 hours. While the store refused one session's objects, 8 sweeps made over 10,000 reads of 1,500 unchanged sessions.

**Cause.** The sweep's requests had only its timeout of 6 hours, and its pause was ten times its duration. Any failed inspection kept `InspectedUntil` from advancing. Entries beyond the summary's limit were dropped silently.

**Fix.** Each request and each page of a listing gets 30 s, and the whole sweep no limit. The wait for a timeout does not lengthen the pause. The summary names the sessions whose inspection has failed. Only if it is full does `InspectedUntil` stay behind the omitted ones.

**Cost.** None in a healthy store.

**Tests.** `TestSweepIsRepeatedSoonAfterUnansweredListing` and `TestFailedInspectionRepeatsOnlyItself`.
