# A lost cell's turns had no usage record

**Symptom.** An independent model-run check of the operator's tools found it. A cell's nodes and coordinator were killed. None of its 8 turns, with about 975 delivered tokens, had a record, although their gateway survived.

**Cause.** A gateway wrote the record only after it had read the session's failure from that cell's etcd. It took the 404 that followed the cell's removal for a delete, whose record the owner writes.

**Fix.** The gateway writes a `running` record as soon as a stream ends with `session_unavailable` or a poll of the turn fails. It therefore depends neither on the removal nor on outliving the outage. A turn whose cell is no longer listed counts as lost.

**Cost.** A turn that survives an outage has further records, which `tandem usage` merges.

**Tests.** `TestTurnOfLostCellIsBilled`.
