# The status stayed healthy after a gateway's drain had cut streams

**Found by** an independent check of the operator's tools.

**How it showed.** Six streams outlasted `--drain-timeout` and ended with `gateway_draining`, after which a chat completion cannot resume. `tandem status` reported `healthy`.

**Cause.** The gateway took that code for intended, and recorded no `interruption`.

**Fix.** It records one, as for every other retryable end of a stream. A request that is refused before its start still counts as no event, because a load balancer repeats it.

**Cost.** A drain that times out makes the health `critical` for ten minutes.

**Test.** `TestStreamErrorIsRecordedUnlessAnotherMemberDoes`.
