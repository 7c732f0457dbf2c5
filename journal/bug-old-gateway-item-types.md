# An older gateway changed the types of stored items

**Found by** an independent model-run check of the upgrade.

**How it showed.** A gateway of 6a90e0b returned a newer gateway's custom tool call as a function call, and a compaction as a message, with the status 200.

**Cause.** The new forms were extra fields in a response's metadata and source. The older decoders skip fields that they do not know, and the format had no version.

**Fix.** That binary has no way to write these items, so it can only be wrong or refuse. A source that needs the new forms now contains its version as a CBOR integer, where the older decoder accepts only maps. It answers 500, which the SDKs retry. The integer precedes each such input item, so later turns that keep the prefix inherit it, and ends the source if the output can have such an item.

**Rejected.** Metadata that the older gateway cannot decode gives 404, which is false and final. Refusing the new forms while an older gateway is registered does not cover a rollback.

**Cost.** One byte for each such item. An older gateway also refuses a response that was offered a custom tool and did not call it, because the source is saved before the output exists.

**Test.** `TestFixedIssues/old_gateway_changes_items`.
