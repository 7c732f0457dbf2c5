# Streams of a starved owner got no error

**Found by** an independent model-run check: while nodes ran for a few milliseconds each second, 26 streams paused for over 10 s without `session_unavailable`.

**Cause.** The owner answered a ping each second, and each answer restarted the gateway's timeout. The owner's own timeout for its readers uses a clock that stops during a stall.

**Fix.** After a suspicion, the gateway restarts the timeout only at an event, or once the owner has answered for a whole second.

**Cost.** A long prefill on an owner that is suspected every second gets the retryable error.

**Test.** `TestStarvedOwnerEndsStreams`.
