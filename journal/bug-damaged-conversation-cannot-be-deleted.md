# A damaged response or conversation could not be deleted

**Found by** a model-run check of 5be62f35. With one wrong byte in an object, DELETE got 500, also for an intact response of a damaged conversation.

**Cause.** Each delete first needed a successful read.

**Fix.** A tombstone needs only the chain's last number. A damaged response is deleted with its session, because an erasure must read the log. A damaged conversation does not block the delete of its response.

**Cost.** The other responses of a damaged session, which are unreadable too, go with it.

**Test.** `TestDamagedObjectsCanBeDeleted` in `internal/gateway/openai`.
