# A conversation expired while its response ran

**Found by** an independent, model-run check of the store.

**How it showed.** With `--idle-timeout 15s`, a conversation was 404, with all its items, directly after a response of 25 s.

**Cause.** Its timeout started at the write that made the response pending. Neither a load nor the sweep looked at pending responses.

**Fix.** `storerouter.CheckExpiry` serves both. It keeps a conversation whose timeout has elapsed while the session of a pending response exists. It decodes the stored value for that, so conversations of the last release are covered too.

**Cost.** One status request for each pending response, only after the conversation's own timeout.

**Test.** `TestConversationOutlastsItsRunningResponse`.
