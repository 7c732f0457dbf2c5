# A turn that was cancelled early had no usage record

**Found by** an independent model-run check of the core. No release had it.

**How it showed.** A cancel arrived while the turn's input was being saved. The client got 200 and `done`, but only 20,020 of 200,020 input tokens were billed.

**Cause.** The owner ended every unconfirmed turn as unclaimed, although its reply was still on the way.

**Fix.** The gateway repeats such a cancel until the turn is confirmed or declined. Waiting for unstored turns too delayed a cancel by 5 s after a gateway's crash. They need no wait, because their client gets an error.

**Cost.** That cancel takes up to 200 ms longer.

**Test.** `TestEarlyCancelIsBilled` in the simulator.
