# The size of the code after three voters

The goal was a core with fewer timing constants and rules than at 369a5d5. **It is missed.** Three voters removed the standby's vote and the admission rules for displacement, but cache snapshots, the store, forwarding and the queue added more than that.

| Without tests | 369a5d5 | Now |
|---|---|---|
| Lines of all Go | 87,297 | 113,270 |
| Lines of the core | 35,031 | 41,275 |
| Its timing constants | 179 | 218 |
| Its boolean fields | 249 | 313 |
| Numbered rules | 35 | 41: 28 of sessions, 7 of cells, 6 of the store |

The core is `internal/{node,protocol,directory}` and the gateway's `router` and `cellrouter`. The counts come from Go's syntax trees. A timing constant is a constant whose value names a unit of time, or another duration, interval, delay or timeout. A boolean field is a struct field of type `bool`. A model-run review of 369a5d5 counted 178 and 273 with a method that it did not record, so both columns were counted again.

That review also proposed smaller changes. The gateway now parses before it validates and measures its own scheduling delay. These were not made:

- Splitting `wire.Request` by operation, and keeping a session's kind in its record instead of the spelling of its ID.
- One cost function in `PlanMove`.
- Replacing the load generator's poller by `net/http`; see [load-generator.md](load-generator.md).
- Replacing the grammar compiler by llguidance, and the router's cache by `golang-lru`.
