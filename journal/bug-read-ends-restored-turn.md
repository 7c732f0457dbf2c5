# A read ended the healthy turn of a restored session

**Found by** a model-run check of the operator's procedures. During a plain `tandem cell add`, clients that polled with `?uid=` lost 24 of 24 turns. Another cell's restore and a gateway's reload did the same.

**Cause.** While a home cell needs a repair, the gateway looks for the session in all cells. That search compared the request's UID with the record's by `!=`, but a restored session's record has the UID of a later residency. The answer was `not_found`, so the gateway took the running turn for lost and wrote its marker. The second check before that write (rule S5) bound the same UID, and got the same answer.

**Fix.** `wire.Request.AcceptsSession` is now the only comparison of a client's UID with a record or a chain. The routers of cells, of nodes and of the store all use it. The remaining `==` on UIDs compare two records or two stored UIDs. It costs nothing.

**Test.** `TestBoundRequestFindsRestoredSessionWithoutPointer`. [Final decisions](store-final-decisions.md) lists the evidence that each marker requires.
