# Replacing weights node by node

**Problem.** Nodes paired only if their fingerprints were equal. A test that replaced the weights of four nodes
stalled at the first: the new node had no partner, so it never became ready. By the code, the last two old nodes
could not have drained either, even with only idle sessions.

| Option | Why not, or why |
|---|---|
| A second cluster | Sessions cannot move, and the hardware doubles. |
| Move running turns too | A stream would change its model in the middle, and pause for a whole prefill. |
| **Move idle sessions, as logs** | It reuses planned moves, and the state of a session whose blocks were evicted. |

- An engine declares its vocabulary as a prefix of its fingerprint. That needed no new field in the engine
  protocol or the directory. Without a prefix nothing changes, since token IDs may mean something else.
- Each turn logs a hash of its fingerprint, 10 bytes. A change drops the logged checksums, and a node lists no
  blocks for another engine's turn.
- A node with another engine is the last choice for an idle session's buddy. A turn waits until all voters have
  the owner's engine. The owner replaces such a buddy, or else hands the session over to it.

The simulator's rollout test, on 300 seeds, found two wrong guesses:

1. The engine's state was dropped at the change, which broke the fake model's sampler. The prefix now also
   stands for the state's format.
2. The handover required the buddy to be ready for new sessions. With two buddies on two racks it never was,
   although it could protect the session on its own rack, and two seeds waited over 3 s. The rule now counts the
   registered nodes with another engine.

Three more long pauses came from the new test itself: it had turned scenarios with a 20 times slower prefill into
ones that forbid pauses. The test also accepts repairs after planned moves, since no blocks can be copied. With
that, the seeds below 1,200 pass, apart from the skipped ones with too little capacity.

**Still open.** The last two old nodes keep their running turns, with no third node to repair from. A turn that
outlasts `--drain-timeout` there ends with an error.
