# A summary was billed although its request got only an error

**Found by** reading the code, and by an independent model-run check of the clients.

**How it showed.** An automatic compaction finished its summary, and the answer got 429 `quota_exceeded`. The summary was billed, and the client's retry paid for another.

**Cause.** The summary is a turn of its own, and was billed at its end. It reaches the client only as a part of the answer. Its stream was freed at that end too, so any other request of the tenant could take it.

**Fix.** The request keeps its stream between the two turns, so `streams` no longer refuses an answer. For other errors, the gateway retracts the summary with an `undelivered` record if the answer does not start, or if an answer without a stream fails. It does not if the client has disconnected. A request with an idempotency key needed [another fix](bug-keyed-summary-billed.md).

**Cost.** The operator pays for that summary.

**Tests.** `TestSummaryOfRefusedAnswerIsNotBilled`, `TestAnswerKeepsTheStreamOfItsSummary` and `TestReservationOutlastsItsTurn`.
