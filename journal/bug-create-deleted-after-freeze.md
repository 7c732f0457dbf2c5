# A create got a final 404 after its gateway was frozen

**Found by** an independent model-run check of the billing fixes. 6a90e0b does not have it.

**How it showed.** A gateway was frozen for longer than `--abandon-timeout` between the acceptance of a create and its confirmation. After the thaw the create got 404 `session_deleted`, although no client had deleted anything. Some unstored requests got it too.

**Cause.** The owner cancels and erases the turn, and its session expires. The router turned that absence into 503 only for an unstored turn whose reader was last confirmed over a second ago. That rule had two gaps:

- A stored response expires too while it is unconfirmed. A log in the router showed such calls: a reply that had waited 3.5 s and needed a confirmation, then a refused read, then an empty directory record.
- Every echo of the owner counted as a confirmation of the reader. After a thaw, a fresh echo can arrive before the news that the turn is gone, and it then hid the freeze. This was found by reading, and shown by a unit test.

**Fix.** The rule also covers a turn with a source whose reply needed a confirmation, until its first event. An echo that follows a gap of a second no longer confirms a reader: only a reply or an event does then.

**Failed attempts.** Extending the rule to stored turns alone left the 404, as did adding every unanswered create of a session whose ID the gateway has chosen. Neither closed the second gap.

**Cost.** If a gateway has had no working owner for a second, and a client then deletes the session before the next reply or event, the request gets 503 instead of 404. This applies to unstored requests, and to stored responses before their first token. The session API's stored turns are unchanged.

**Tests.** `TestExpiredUnconfirmedResponseIsRetryable` and `TestDeletionOfConfirmedResponseIsFinal` in the simulator, `TestAbsenceIsFinalUnlessTurnMayHaveExpired`, and `create_after_frozen_gateway` in `TestFixedIssues`.

## A repeated create found its turn erased

`create_after_frozen_gateway` failed once in three whole runs, and once in about 20 further ones, which gave the message "the response to this request was deleted". By the code, the gateway had not accepted the reply before its freeze, the owner had erased the turn, and the gateway then repeated the create. Whether 5be62f35 has this was not checked.

No client knows a key that the gateway has just drawn, so the absence of its session or turn is now a 503. Only that script tests it, and only by chance.
