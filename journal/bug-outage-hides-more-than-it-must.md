# Outages refused requests that did not depend on them

Model-run checks found these.

**After one refused turn, the store's outage hid a resident response.** A status reply waited for all objects, also when it only carried the source of an ended turn. It now waits for that turn's, and the refusal that sends a `store: false` continuation to a new session waits for none. The status of the session itself still waits, because it shows the turn whose start is not stored. `TestSourceOfEndedTurnIsReadableAfterARefusedTurn` shows it.

**The outage refused a keyed message with a compaction.** The request for its saved summary had the default lifetime, and so asked the store. It is now marked as unstored. Only the check's script shows that.

**While a cell was gone, its stored sessions could be read but not continued.** `previous_response_id` sent the turn to that cell, and a branch's status request could not be answered from the store. The first now starts a new session if the store has answered and the ID's home is unavailable. A branch reads from the store, and draws an ID whose home works. Each still waits for the cell's timeout first. `TestStoredSessionsContinueWhileTheirCellIsGone` shows it.
