# The store's code against the clouds' SDKs

A model-run reading of gocloud.dev 0.51.0, AWS's transfer manager 0.4.16, Azure's azblob 1.8.2 and the error mapping of Google's storage 1.69.0. Nothing ran against a cloud.

| Question | Finding |
|---|---|
| Does a large write keep its condition? | Yes. S3 has it on `CompleteMultipartUpload`, Azure on the commit of the block list, and GCS on the object's writer. |
| Are listings sorted? | Not in S3's directory buckets, as the SDK's reference of `ListObjectsV2` states. A chain's head and the sweep depend on the order, and the check at a member's start listed only one object. It now lists eight, and refuses a store that does not sort them. |
| Does every URL parameter keep the guarantees? | No. With `zonal`, GCS shows a partly written object, and with it or `grpc` a conflict has an error that Tandem does not classify. Both are now refused. |
| Does "not found" prove absence? | GCS reports a missing bucket in the same way on a read. The check at the start fails for such a bucket, so this matters only if one is deleted while members run. |

Checking the order in every listing was rejected. A store may sort by path segments, which differs from the order of whole keys but keeps each chain together.
