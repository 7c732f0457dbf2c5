# The end of a response with log probabilities paused other streams

**Found by** an independent model-run check of 5be62f35.

**How it showed.** At the end of a streamed response of 100,000 tokens with 20 alternatives, another tenant's stream paused for 5 to 7 s, and the gateway took 3.5 GiB.

**Cause.** The last four events each repeat all log probabilities. They were encoded at once, on a writer that all streams share.

**Fix.** Once a response holds 32 KiB, the encoder leaves gaps for such values. A goroutine of that stream fills them, at most 128 KiB ahead of its client. The other stream's longest pause is now 0.02 s (measured once).

**Cost.** Such an event spans several HTTP chunks, so an HTTP/1.0 client that cannot decode chunks cannot parse it.

**Tests.** `TestLastEventsOfLongResponseLeaveTheSharedWriter` and `TestLargeEventsOfResponseAreWhole`.
