# A very long idle timeout deleted sessions at once

**Found by** an independent model-run check of the core. The release 6a90e0b has it too.

**How it showed.** With `--idle-timeout=2562047h`, the longest duration in Go, every session was deleted as its turn ended. From about 2,329,000 h on, a failed session's record was too.

**Cause.** The sum of a clock and the timeout overflowed 64 bits.

**Fix.** A node or gateway does not start with `--idle-timeout`, `--abandon-timeout`, `--cache-timeout`, `--engine-timeout` or `--drain-timeout` over 1,000,000 h, which is 114 years. The error names the flag and the limit.

**Cost.** A longer value that did not overflow must be lowered before an upgrade.

**Test.** `TestValidateRefusesTimeoutsThatOverflow`. The gateway's check and that of `--drain-timeout` have no automated test.
