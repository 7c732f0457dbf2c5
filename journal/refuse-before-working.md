# Refuse before working

## Problem

With 100,000-token prompts at several times the slots, goodput fell to nearly zero. A gateway sent the whole input to each node that it
tried. Each node decoded, rendered, logged and hashed it, mostly under its lock, and only then checked its slots.

Separately, 900 unread requests for a stored input of 2.8 MB grew four nodes by 10 GB, because each reply copied the whole input.
Rendering had no bound and outlived its request.

## Decision

- **The request without its payload is the reservation.** Above 32 KiB it carries only sizes. A node that has a slot keeps it, and fetches
  the payload in chunks of 512 KiB, four at a time from each gateway. Refusals, permits and retries use their former paths. A separate offer and grant
  was considered and not built: the input would still have been one frame, decoded under the lock. Chunks also made the hand-spliced CBOR unnecessary.
- **`node/intake` bounds everything up to rendering** for each tenant, by the gateway's dynamic threshold. Memory and tokenizer calls are separate
  bounds. With one small bound, the unanswered fetches of a frozen gateway would stop its tenant on all others.
- **The render job builds the log with the new turn**, outside the lock.
- **A gateway reads a stored input in parts of 64 KiB**, after it has charged the whole to the tenant. A node also bounds the replies that wait for a commit.
- **Blocks are hashed and freed in slices** of 8,192 every 2 ms. Hashing in the render job would have helped only owners. Lazy keys would not help
  a new buddy, which fetches the newest block first. Unlisted blocks are reserved as if unshared. When that exhausts the memory, they are
  hashed at once, so that a shared prefix causes no refusal. An overload of memory, unlike one of slots, therefore still costs the hash.
- **A failed or cancelled rendering starts a probe** with a trivial input. A failed probe evacuates the node.

## Measurement

```sh
tandem bench --nodes 4 --max-streams 32 --streams 1000 --prompt-tokens 100000 --max-tokens 400 --block-size 64 \
  --instant-prompts --allow-refusals --duration 8s --wait-timeout 10s --memory 2GiB --tls --binary BINARY
```

The cluster admits 96 streams, or 3,840 tokens a second. All members and the generator shared 3 cores of a busy machine, and compilers
and tests disturbed some runs. The versions alternated, and the changes were not measured one by one.

| `--streams` | Tokens a second at `6a90e0b` | At `10b355b` | Longest pause at `6a90e0b`, ms | At `10b355b` |
|---|---|---|---|---|
| 80 | 3,197 | 3,195 | 42 | 38 |
| 300 | 3,579; 2,361; 2,089 | 3,780; 3,766; 3,366 | 104; 336; 329 | 48; 63; 208 |
| 1,000 | 133; 134; 10 | 3,673; 3,552; 3,596 | 9,969; 6,150; 7,209 | 118; 106; 109 |

**The goal of 25 ms added is missed at ten times the slots**, and in one run at three times. In a profile without TLS, the cores were nearly saturated:
the gateway used one, mostly to read and parse the refused bodies, the generator 0.7 and each node 0.2. A refusal before parsing would have to tell a new session
from a repeated request without seeing the body.

**A test was wrong.** The engine rollout's seed 1 began to fail with `no_capacity`. Its running turns really filled the two nodes of one engine:
975 blocks against a limit of 972. Seed 1460 already failed for lack of memory before the change. That test now has twice the memory.

## The largest input

Under the race detector, one input of 12 MiB stalled a node past its peers' timeout. We first split the input in the test, and skipped the test there.
But the stall also existed without the detector.

The table has the longest hold of each node's lock, in ms of its thread's CPU time, from a temporary probe in the driver. The input was a stored response of 16 MiB:
4.2 million tokens and a log entry of 32 MiB. Three nodes ran in one process, on five cores of a busy machine. Without the detector, the versions alternated three times.

| | Owner, first turn | Owner, later turn | Buddy | Standby |
|---|---|---|---|---|
| Before | 71 to 199 (23 in an earlier run) | 25 to 26 (41 in an earlier run) | 11 to 58 | 23 to 31 |
| After | 3.8 to 5.1 | 3.8 to 4.2 | 2.8 to 4.3 | 3.7 to 9.3 |
| After, with `-race` | 30; 226 | 44; 144 | 31 to 80 | 39 to 65 |

With `-race`, holds formerly reached 860 ms, and each of two inputs caused failovers. None of four did afterwards. Other runs of the new code had single holds of
12 ms without the detector and 539 ms with it, whose causes we did not isolate.

| Work under the lock | Now |
|---|---|
| `slices.Grow` cleared the whole payload, and a follower's whole log. The page faults cost about 0.7 ms for each MB. | `protocol/buffer` allocates without clearing, so each chunk pays for its own pages. |
| A log that outgrew its array was copied. | A log is a list of segments, and grows by another. |
| The owner encoded, appended and decoded a later turn. | The render job does that on a fork of the log, as for a first turn. If the log changes meanwhile, by an erasure, the call is rendered again. |
| A follower decoded all tokens at the entry's last chunk. | It decodes each chunk as it arrives. |
| The block index grew, and was copied, in many slices. | It is allocated once for the context. |

We guessed that `make` would do, because the runtime does not clear new pages. With all other changes, that left holds of up to 24 ms: it does clear a span if any
of its pages was used before. Appending the owner's turn in slices was not built, because an erasure or a failover would meet a partial entry.

**What remains** depends on the session's earlier context, not on the new input, and was not measured. A context that outgrows its array is copied, which is 4 MB at the default
limit. A failover that removes more than tokens from a log indexes all of it again.

`TestUnreadInputItemsAreCharged` has its single input again. With `-race` it takes 39 to 46 s, mostly to encode the unread responses, which must all start within the
gateway's stall timeout of 60 s.

## Creates that waited for seconds on idle links

In ramps on separate machines, some creates got no byte for over 10 s. Those runs had 16-byte blocks. A request was limited to 128 blocks, about 18 KB,
and that limit also applied to logs. With four requests in flight, a node received about 70 KB of new logs in each round trip. Logs take turns, so under
a backlog all finish late.

The simulator shows it with four nodes, round trips of 30 ms and 20 creates of 400 KB a second: 45 creates had taken over 1 s when one passed 3 s.
With requests of 512 KiB for logs, none of 100 takes over 1 s (`TestRampWithSmallBlocks`). This was not repeated on separate machines, where
there may be further causes.
