# Text within a tool call's arguments split the call

**Found by** an independent model-run check of the clients, with an engine process of its own.

**How it showed.** An engine emitted a newline between two deltas of one call's arguments, as the protocol permits. The client got a truncated call and a second one without a name, with status 200.

**Cause.** The gateway started a new part at each change of the kind of output.

**Fix.** Text and reasoning are withheld until the open call's JSON is complete, and then follow it. Arguments without any call become text. Withholding all text until the next call would have been simpler, but would stop a stream whose answer follows its call.

**Cost.** Text after a call that has no arguments at all arrives only with the next call or the turn's end.

**Test.** `TestTextDoesNotSplitToolCall`.
