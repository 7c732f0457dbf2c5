# `complete_copies` counted a standby without blocks

**Found by** an independent model-run check of the documented caveats.

**How it showed.** An idle session of 16 blocks reported three complete copies, although its standby held none.

**Cause.** The count allowed every copy the lag of 256 tokens that a running turn needs.

**Fix.** A copy with evicted blocks never counts, and that of an idle session must have every block that the owner has. A follower acknowledges an idle session's last block, which it used to omit.

**The same for a running turn.** An independent review of loosened checks restored `TestSuccessorLoss` and `TestDrainWithCompleteStandby`, which had been made to wait for the standby's last prompt blocks. The first then failed in 2 of 2 runs: a standby still counted while it lacked up to 16 blocks of the prompt. A copy must now have every block of the running turn's input. Only output may be in transit, because a block completes every 400 ms.

**Cost.** At most one more acknowledgement for each follower and turn. Followers of the previous release omit it, so the count can be too low during an upgrade.

**What remains.** If an owner fails just after a turn's end, its successor may lack the blocks of the last 256 tokens, and still counts.

**Tests.** `TestProtectionFollowsTheBuddysBlocks`, `TestCompleteCopyMayLackOutputWithinTheLagBound` and `TestSuccessorLoss`.

The additional message changed the simulator's timing, and seed 374 then reported output of a fenced epoch. The trace showed a fault of the check: the gateway had deferred a `done` event of epoch 4 and rejected a later frame of epoch 3, whose epoch the check then gave to that event.
