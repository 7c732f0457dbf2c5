# `cell remove --lost` ended streams as `done`, and billed them

**Found by** a model-run audit of changed tests, and then shown by a script: of 81 streams in a cell whose nodes still ran, 34 ended with `done` and `cancelled`, and all were billed. No client had cancelled. `TestCellRemovalEndsStreams` had been changed to accept both endings.

**Cause.** The gateway sent the owner a plain cancel, so that it would stop generating. The owner billed and stored that end. The gateway then looked for the turn's end in the store, as it does after every loss, and passed it on.

**Fix.**

- Without a store, the cancel is marked as following a fault, which makes the turn free.
- With a store, there is no cancel. Before any stream reports a loss, the gateway now writes the chain's `lost` marker (`storerouter.FinishStream`). The owner can then neither store nor bill the turn, and every later read agrees with the stream. If the store does not answer, the stream gets the retryable `store_unavailable`, because the store may have the turn's end.

A marked cancel alone was rejected on paper: it races with the marker, so a client that got the final `session_lost` could later read a `done`.

**Cost.** A removed cell's node generates until its abandon timeout. Each lost stream takes one read of the directory and one write, which its client's next request took before.

**Test.** `TestCellRemovalEndsStreams` accepts only `session_lost`, a status of 410 afterwards, and no bill.
