# Freeing memory for a failover puts other turns on one rack

**Open.** Found by an independent model-run check of the fixes to the core, by reading cc894a9, which [moves buddies to a failover's proposer](bug-standbys-fill-survivors.md).

**How it shows.** In the simulator, five nodes on three racks are full. One returns from a restart, and then another rack crashes. In 15 of 20 seeds, a turn that had no member on that rack gets a buddy on its owner's rack. It reports `same_rack: true` until another rack has memory, and a loss of its rack meanwhile ends it.

**Cause.** `Planner.displaceBuddy` does not compare racks. Each node that refuses the failover moves its own turns, also if those of an owner on another rack would suffice.

**Options.**

- Sorting such moves last changes nothing with one buddy. All moves of one owner have the same target, so either all of them share its rack or none does.
- An owner on the proposer's rack could move nothing. That was tried: none of 20 seeds shared a rack, and no stream paused for 3 s. It is not included, because that owner may be the only one with a turn to move. The failover would then end its session, which is worse.
- The proposer could first ask only for moves across racks, and for the others in a later search. That is the likely fix. It needs a new field in `MemoryOffer`, lengthens the pause by a search, and has to postpone the failover's timeout. It was not built.

**Wrong guess:** that the crash of one node would show it. Admission reserves memory for a rack, so it took a whole rack's loss.

cc894a9 stays, because without it one crash ends sessions.

**Test.** `TestDisplacementKeepsRacks`, expected to fail.
