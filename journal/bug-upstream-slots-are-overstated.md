# Nodes claimed 192 slots on a llama-server with four

**Found by** a model-run check of the README's commands. Requests waited 91 s inside nodes, where the queue's order and timeout do not apply.

**Fix.** If the server reports its slots, they are the default of `--max-streams`, and at least two.

**Cost.** The takeover reserve comes out of those slots, so a server with one node is not full unless `--max-streams` is set. Nodes that share a server each count all of its slots.

**Test.** `TestNodeTakesSlotsFromServer`.
