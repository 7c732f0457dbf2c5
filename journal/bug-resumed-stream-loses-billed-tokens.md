# Tokens that a resumed stream lost were billed

**Found by** reading the fix for [tokens in transit](bug-tokens-in-transit-billed.md).

**How it showed.** A client disconnected and resumed its stream. The session was lost with the last tokens in transit, and they were billed.

**Cause.** Only the request that started a turn could lower its bill. Another reader could not, because the first leaves no line if it gets the whole turn.

**Fix.** A first stream that ends while its turn can be resumed writes a `delivery` line with `detached`. Any other stream of a running turn writes one with `failed` if its session fails. With both lines, the highest delivered count is the bill. The second includes the tokens from before the resumption, which are billed as before because they followed a disconnect. A tenant cannot get tokens for nothing: each reader's count stays a lower bound, and a deletion writes no such line.

**Limits.** If the first stream's gateway was killed, it has left no line, and all generated tokens are billed. The logs cannot tell it from one that has delivered the whole turn, as for [any other reader](bug-reader-without-delivery-line.md).

**Cost.** One short line for each such end of a stream. A program that merges records itself bills as before until it learns the two fields.

**Tests.** `TestTokensLostByResumedStreamAreNotBilled` and `TestFailedResumedStreamLimitsTheBill`. `TestTokensLostAfterGatewayCrashAreNotBilled` shows the limit, and is expected to fail.
