# Nodes never recovered in front of a model without a chat template

**Found by** a model-run check that froze a vLLM server with a base model for 5 s. A minute later no node was ready.

**Cause.** The node's probe was not raw, so the driver rendered a placeholder conversation, which the server refused.

**Fix.** The probe is raw. It has no cost.

**Test.** `TestProbeNeedsNoChatTemplate`.
