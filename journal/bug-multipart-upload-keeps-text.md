# An interrupted multipart upload kept deleted text

**Found by** an independent, model-run check of the store, on SeaweedFS.

**How it showed.** The write of a conversation of 18 MB timed out. After the conversation's confirmed delete, an incomplete upload still had 16 MiB of its text.

**Cause.** AWS's SDK splits objects from 16 MiB on, and aborts a failed upload with the context that has just expired. No listing of objects shows the parts.

**Fix.** Every object is written in one request, on S3, GCS and Azure. The largest has about 64 MiB, far below their limits. The last two follow from the SDKs' sources, and were not run.

**Rejected.** An abort with a fresh context does not help a member that is killed. A sweep of uploads needs further permissions, and would run after the delete's confirmation.

**Cost.** A large object uses one connection in place of up to five, and the SDK copies it once. The check's script stalled the third part, so its copy stalls any large write. That copy still shows the bug on release 5be62f35.

**Test.** `TestLargeObjectIsOneRequest`.
