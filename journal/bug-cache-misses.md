# Background responses and branches missed the cache

**Found by** an independent model-run check of the clients, without any fault.

## Polled background responses

13 of 36 resent histories were prefilled again. A session that starts from another's prefix publishes its hint at its first event, and the request of a background response ends before that.

The router now publishes the hint when such a call closes, unless the turn ends with it. That also covers a streamed background response and a request with an idempotency key whose client leaves early. Keeping the call open until the first event was rejected, because it would count as a reader.

The cost: until its prefill ends, such a session may be chosen as the source of a prefix whose blocks it does not have yet. The test is `TestCallWithoutEventsPublishesItsHint`.

## A short branch

Of two children of one response, the second replaced the first one's context of 20,000 tokens. The owner takes an input for the next turn if it differs only in the last 16 tokens of the previous input, and a short message fits into those.

The gateway knows which response the request continues, so it now sends that turn's last event ID, and the owner refuses if another turn follows it. An owner of the previous release ignores the field. The cost is a new session for each such branch. The test is `TestContinuations/short_branch`.

## A new session just after its parent's turn

About 1% of branches and of turns with an idempotency key prefilled the parent's last input again. Their owner was a follower of the parent, and had not received that turn's blocks yet. It copied from the parent's owner only if more than 256 tokens were missing, to allow for the error of its estimate.

It now copies if any block is missing. A wrong estimate only costs a request, because each block's key is checked. The cost is that such a turn's first token waits for the copy, which ends 200 ms after the donor's last block. The tests are `TestPrefixCopyEndsWhenAPrefillIsFaster` and `TestFixedIssues/branch_misses_cache`.
