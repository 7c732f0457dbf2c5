# Testing the shipped binary

**Problem.** A model-run audit found that every build of CI had the [guest clock](guest-clock.md), even the Dockerfile's command, and that a run could pass with three quarters of its time omitted.

**Decision.** The check `shipped` builds with the Dockerfile's command and no other flag. It runs the demo, a crash, a freeze, a partition, nine rounds of stalls of all members, and a kill of the whole cluster. It asserts every token and bill, and that no session is lost that could survive, but no time limit, because a hypervisor's steal would fail that at random. The report names each other check whose clock omitted over a tenth of its time, and an overlay that does not fit is an error.

**Cost.** `-trimpath` shares no compiled package with the other checks: 464 CPU-seconds without a cache.

**Failing seeds.** A random run of the simulator now continues after a failed check of availability, and a later failure of safety replaces it. A check of the link budget still ends the run: continuing one such seed took 300 s, up to the limit on events.

**A random failure.** `TestRetriesOfStoredResponses` failed once because the placeholder `LONG` occurred in a random response ID, which a helper function then expanded. The placeholder now has characters that no ID has.
