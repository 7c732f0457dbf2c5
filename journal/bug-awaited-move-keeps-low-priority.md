# A turn waited behind repairs during an engine rollout

**Found by** the simulator ([rare-seeds.md](rare-seeds.md)): first tokens took over 3 s, with logs of 2 to 3 MB on 0.3 Gbit/s.

**Cause.** A turn needs a buddy with its owner's engine. If it arrived after that move had started, the copy kept the priority of background work.

**Fix.** The waiting turn raises the priority of the move in progress, and the learner accepts that from a repeated `Follow`.

**Cost.** That copy takes link budget from repairs while the turn waits. It was not measured.

**What remains.** Seed 1517 has unpaced streams, whose blocks share the copy's priority. Seed 1460 refuses a turn for lack of memory. Both passed after later changes, which may only have shifted their runs.

**Test.** `TestEnginesAreReplacedNodeByNode`, with seeds 249, 1298 and 2467.
