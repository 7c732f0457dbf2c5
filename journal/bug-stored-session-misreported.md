# Wrong reports about stored sessions

**A deleted session ended its stream with `session_unavailable`.** If the owner fails before it has told a reader of the deletion, the gateway finds only an absent record, which an eviction causes too. It therefore reads the chain, and a tombstone or another UID means `session_deleted`. A review of that fix found that it missed a deleted response whose session continues. `TestStreamTellsDeletionFromEviction` removes the record behind the owner's back, and covers all three cases.

**`tandem cell remove --force` counted idle stored sessions as lost,** so the status was critical. The command counted the cell's records, and a record does not say whether the store has every turn. It now asks the owners, and counts a session whose owner does not answer as lost. Asking a gateway to read each chain would be exact, but takes two requests to the store for each session. The owners made the same mistake in their own log and metric, also after a restore of etcd.

**A session that had failed with `restore_failed` returned as idle.** Its last turn had a stored `done`, so the gateway ignored the failed record, and would restore the session. The fault suite found this in its first run with a store. The rule by which an owner fails such a session is now a function of the log, which the gateway and a restoring node apply too. The run's other failures were expectations that a store voids: that idle sessions are lost with their nodes, or stay on full ones.
