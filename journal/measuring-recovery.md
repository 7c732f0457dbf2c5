# Measuring a whole recovery

## Problem

On 16 machines, 6a90e0b paused streams for 140 ms at a crash, and for up to 510 ms after the victim's return. The report said that the next crash added −342 ms. It had four faults:

- A fault's window ended before its victim returned.
- The baseline was the time just before each fault, which held the previous return.
- Failovers counted only during the measurement. Thousands in the ramp and the final deletes were missing.
- One retransmission on a host made a failover "explained".

## Decisions

**The window** ends after the last move, failover or repair before the next fault. Ending at the first quiet second is simpler, but rebalancing starts some time after a return and has gaps. On one machine, where the generator decides when the next fault comes, it waits for 2 s without a move.

**The baseline** is the median, over all equally long periods before the first fault, of the longest gap. With a single period, one stall would lower every fault's result.

**A victim's failovers** belong to its fault during the downtime, and afterwards for as long as they continue in every second. The metric names a node and not a process, so it cannot tell a late repair of idle sessions from a false suspicion of the returned node. A false one directly after such a repair is therefore missed.

**Running turns** are the repairing sessions less a new gauge of the idle ones. 6a90e0b lacks that gauge, so its figure includes idle sessions, and the generator needs no case for it.

**Signals start and end the measurement.** A start time had to be guessed before the ramp: too early spoiled the run, and too late left every host idle.

**A layout is a file.** Earlier runs existed only as command lines, and one left its machines idle for 7 minutes. `rehearse.sh` runs the same scripts in network namespaces, with real packet drops.

**The polling reader stays.** An earlier measurement gave 33.7 µs a token with a goroutine for each connection and 10.7 µs with polling. At Cell's 75,600 tokens/s a host, that computes to 2.5 against 0.8 of the 8 cores that generators share with gateways. The generator itself was not measured with net/http.

## Tests

- The upgrade test limited today's code to an older protocol by a flag, which cannot show what released code does with new records and IDs. It now runs the release's binary.
- `TestTurnsOutgrowMemory` repeated its workload until a turn had to rebuild, because on three nodes a member sometimes kept the blocks. On two nodes both hold every session. It now runs once, and passed 8 of 8 times on one shared core.
- `TestInexactRebuild` had failed once on a busy machine. It had to kill the owner before a 1.5 s copy ended, and both scenarios failed when we delayed the kill by 3 s. The proxy now withholds one block, and the test passes with that delay too. Withholding the last block found a [fault of the system](rare-seeds.md#one-bad-engine-ended-a-session), which a kill near the copy's end could also have hit.
- `TestReturningRackRestoresTakeoverReserve` fails at 6a90e0b with 2 of 32 seeds. In both, the node that the failure names has its reserve, but is the buddy of too few sessions. That assertion left with the [moves for balance](no-moves-for-balance.md). The test now passes seeds 0 to 255, and runs eight.
- Silence no longer ends a session, so `TestEndedSessionsStayEnded` closes the ports of nodes that keep running. That still gives a verdict which a living copy could contradict.
