# `--queue-timeout` did not end an attempt in progress

**How it showed.** With 8 s and under faults, a status took up to 29 s. On an overloaded network, 94 long prompts got no byte for 30 s.

**Cause.** The queue awaited an attempt. Its timeouts add up, and a node has a minute to save a large input.

**Fix.** All attempts of a turn share one deadline: the timeout and 2 s, and at least 10 s. The request then gets a retryable 503, and a late acceptance is declined, so it is not billed.

**Rejected by reasoning.** With a deadline at exactly the timeout, the oldest turn, which is served first, would often be cut off just after it got a slot. Without the 10 s, a short timeout would refuse requests during an ordinary failover.

**Cost.** An input that needs longer than the deadline to be tokenized and saved needs a higher timeout, or 0, which has no deadline.

**Test.** `TestQueueTimeoutEndsAttemptInProgress`. The two runs that showed the bug were not repeated.
