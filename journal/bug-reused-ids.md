# Requests reached a later session with the same ID

**Found by** independent model-run checks of the clients and of tenants.

**How it showed.** A delete that had timed out on a paused gateway later deleted 16 of 16 new sessions. A Go `Stream` spliced two conversations without an error. Creates that raced with the delete of their ID ran 56 turns with `streams=1`.

**Cause.** A request named only the ID. A create that exceeded a quota was passed on as a replay if its session existed a moment before.

**Fix.** Sessions already had a random UID for fencing. Responses now state it, and `?uid=` binds a request to it. The router sends a bound request to no other session, and a bound create starts none. It also binds each other request to the first session that a directory read finds, and gateways bind their own follow-up requests. The Go client reads the status before a turn, cancel or delete, because even a first attempt can arrive late.

**Rejected.** A client that remembered each ID's UID would refuse a session that another process had legitimately recreated. `Client.BindSession` lets the caller choose that.

**Cost.** One more round trip for those three calls of the Go client, unless it is bound. A malformed query string now gets 400 on every route of a session.

**What remains.** A request without `uid` carries nothing that tells two sessions apart, so it applies to the one that has the ID when it arrives. Gateways of the previous release ignore the parameter.

**Tests.** `TestRequestsDoNotReachLaterSession`, `TestBoundClientDoesNotReachLaterSession`, `TestCreateDuringDeleteNeedsQuota`, `TestStreamResumesOnlyItsSession`, and the router's transcript `reused-keys`.

## Requests without `uid`

No complete fix exists while an ID can be used again at once: a delete that a proxy has delayed has the same bytes as one that the next session's client sends. Two partial ones were considered and not built.

- A gateway could drop a request whose client has already closed its connection. That covers a frozen gateway, but no proxy, and it would drop the delete of a client that does not wait for the answer.
- A deleted ID could stay blocked for longer than any delay. No such bound exists, and the API promises that a delete frees the ID.

`delayed_delete_without_uid` shows the bug, and passes with `?uid=`.
