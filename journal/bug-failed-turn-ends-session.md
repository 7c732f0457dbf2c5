# A failed turn destroyed earlier stored responses

An independent model-run check of the engines continued a stored response with a recursive schema that no value satisfies. The request got `restore_failed`, and the earlier response could no longer be read.

There were two causes. The placeholder for a recursive `$ref` hid that it matched nothing, so the schema was accepted and the turn reached a dead end. And three failures of a turn ended its whole session.

The compiler now finds the references without a finite value by a fixed-point iteration, and compiles again without them. A turn of the compatible APIs that no engine can continue ends with a done event of its own kind, which gateways deliver as `restore_failed`. That error is no longer turned into a 503, because an SDK's retry would fail further engines. A session of the session API still ends, since the input would stay in its context.

An independent model-run check of the fix found two regressions. A failed first turn left its session alive, so its idempotency key replayed the error and its undelivered output was billed. A session without another visible turn now ends, and the gateway retracts the usage. And the fixed-point iteration covered all earlier tools, so 128 recursive ones exceeded the budget. It now starts at the schema's first placeholder.

Two more inputs reached the same end, and now get a 400: a tool name of 70,000 bytes on `fake-agent`, and a prompt without tokens on the Python example.

The cost: SDKs no longer retry a request that lost the last nodes with its weights, although a retry would succeed. During an upgrade, a gateway of the previous release reports such a turn as cancelled.

Tests: `TestFailedTurnKeepsEarlierResponses` and `TestRecursionWithoutFiniteValueIsRemoved`.
