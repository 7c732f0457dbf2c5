# A full volume could never be freed

**Found by** a model-run check that filled a directory store with responses. Deletes and expiry got 503 forever, and a restarted gateway exited, which ended chat too.

**Cause.** Each removal first writes a tombstone, and no space was left for it. A member's start wrote a new `identity` although one existed.

**Fix.** Gateways refuse new stored turns, items and branches once the volume's free bytes or inodes reach a reserve, and `tandem status` says so. The reserve is for the turns that run and for tombstones. A member also starts on a volume that is full.

Refusing the writes themselves was rejected: a node repeats a turn's start until it is stored, and that session's tombstone would wait behind it. A volume that something else has filled still needs a few free blocks from the operator.

**Cost.** One `statfs` for each stored turn.

**Tests.** `TestVolumeKeepsAReserve` and `TestNearlyFullStoreTakesOnlyDeletions`.
