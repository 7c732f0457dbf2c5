# Creates timed out on a busy link

**Found by** the acceptance test `TestLargeLogs/busy_link`, while other tests shared the machine.

**How it showed.** Four of about 4,900 requests, all of them creates, got the retryable `session_unavailable` after 7.5 s. No stream paused for over 0.6 s, and every token and bill was right.

**Cause.** Unknown. Five further runs passed, as did two of 5fe5bdb, so we do not know whether it is new.

**State.** Open. No fix was tried, and the test is unchanged.
