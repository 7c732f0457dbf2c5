# `idle-timeout=6M` meant six minutes

**Found by** an independent, model-run check of the operator's procedures.

**How it showed.** A key line with months in systemd's notation was accepted, and the sweep deleted 10 of 10 stored sessions that were older than that many minutes.

**Cause.** The key file's options are lowercased before they are parsed.

**Fix.** The unit `M` makes the line invalid, so the tenant keeps its previous settings. Other capital units have one meaning, and still work.

**Cost.** A file that has `M` for minutes keeps a gateway from starting.

**Test.** The invalid options in `internal/member/tenant/keys_test.go`.
