# A second reader's tokens are not billed if its gateway leaves no line

**Found by** reading the fix for [tokens in transit](bug-tokens-in-transit-billed.md). Still open.

**How it shows.** A session is lost, which interrupts a stream of its turn. Another reader has received more, but its gateway was killed during the read, runs 6a90e0b or has a full log queue. Its further tokens are not billed.

**Why no exact fix exists.** Only that gateway knew how many tokens it had passed on. One that is killed after the last token leaves the same logs as one that is killed before the first, so any rule bills one of the two wrongly. An exact bill needs a record on a disk before each token's delivery, as for the [last minute of a lost turn](bug-last-minute-of-lost-turn.md). A gateway of 6a90e0b cannot be changed.

**Failed attempt.** The first rule billed all generated tokens if the owner had seen a second reader. That overcharged two readers that both lost the tail, with one fault less than this bug needs, and missed the readers of a finished turn.

**Rejected.** The owner or the gateway could log the start of each read, and a start without a `delivery` line could bill the whole turn. That replaces this error with an overcharge in the same situation, and adds a line to every read.

The error is in the tenant's favour, and a tenant can cause neither fault.

**Test.** `TestReaderWithoutDeliveryLineIsBilled`, which is expected to fail.
