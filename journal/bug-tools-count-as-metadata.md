# Many custom tools exceeded the limit for metadata

**Found by** an independent model-run check of the clients.

**How it showed.** An unstored response with 1,000 custom tools got 413 with an idempotency key, and 200 without. A stored one always got 413, although tools may take 4 MiB.

**Cause.** A turn's metadata, which every reply of its owner carries, is limited to 64 KiB. It lists each custom tool and namespace. Since the fix for [retries](bug-keyed-retries.md), an unstored response with a key saves it too.

**Fix.** Metadata beyond that size is saved at the end of the turn's source, which is read in parts. The turn's own metadata then lacks the tools, and for an unstored response also the options. Only a stored response's `metadata` and options still have the limit.

**Rejected.** A retry cannot take the tools from its own body, because an earlier response, which may be gone, can have loaded some. A higher limit would put megabytes into the reply to each poll.

**Cost.** Continuing such a response, or referring to its output, also reads its history. Other responses are saved as before.

**Test.** `TestOnlyStoredMetadataIsLimited`.
