# A choice dropped tokens before another's error

**Found by** an independent model-run check of 5be62f35.

**How it showed.** When one choice of a stream failed, another with a backlog lost about half of its tokens at random, and could still send its `finish_reason`.

**Cause.** A write selected between the stream's queue and the cancelled context of the choices, which were both ready.

**Fix.** A write gives up only when the client has left. It also pauses its call while the queue is full, because a slow client's events used to pile up in the gateway.

**Test.** `TestChoicesHaveNoGapsBeforeTheirError`.
