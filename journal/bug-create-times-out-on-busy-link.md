# Creates timed out on a busy link

**Found by** the acceptance test `TestLargeLogs/busy_link`, while other tests shared the machine.

**How it showed.** Four of about 4,900 requests, all of them creates, got the retryable `session_unavailable` after 7.5 s. No stream paused for over 0.6 s, and every token and bill was right.

**Likely cause.** We did not see 7.5 s again. Four runs at once on three cores had creates of up to 3.8 s (measured). A simulation of the same workload had refusals of 2.4 s with packets delayed by up to 30 ms, and of 0.5 s without. Its trace shows why. After a node returns, it reports free slots, while its partners have no link budget left. A create then tries up to four buddies on each of up to eight owners, and each buddy fetched the whole log before it refused. All of that shares one timeout, and each round trip grows under contention.

**Fix.**

- A buddy checks slots and link before it fetches a new session's log. That also saves the budget which those copies took.
- The gateway starts no further attempt once a second has passed since the first refusal, and answers `no_capacity`. An input of 64 KiB or more has a minute, and keeps all attempts.

**Wrong guess.** We expected the copies for paused streams, which have strict priority, to starve the creates' logs. The simulation showed no slow create at the crashes themselves.

**Tests.** `TestFullBuddyRefusesCreateWithoutItsLog` and `TestSlowRefusalsEndPlacement`. The acceptance test is unchanged.
