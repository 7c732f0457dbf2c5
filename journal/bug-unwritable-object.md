# One object that could not be written made nodes refuse all stored turns

**Found by** a model-run check, with a proxy that refuses bodies over 1 MiB, and with a store that takes 100 KB/s. After one large request, 5 to 21 of another tenant's 30 creates got 503.

**Cause.** A node took the failures of one object for an outage, and then refused the turns whose success would have shown otherwise.

**Fix.** For 8 s after a failure, and while a request is slow, a node writes an empty probe each second in which nothing else has succeeded. A real outage thus also stays known, and its end is noticed within a second.

**Test.** `TestUnwritableObjectIsNoOutage`.

The further requests shifted the simulator's runs with a store; see [the changed checks](loosened-checks.md#with-the-stores-probes).
