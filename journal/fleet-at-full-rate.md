# The fleet at the full rate

## Questions

One machine of 32 cores carries about 100 nodes at 150 streams and 40 tokens/s, and its members share one scheduler and
one clock. These questions need more:

1. **Cell** (126 nodes, 302 cores). With three voters, does any session still leave a healthy node when hosts stall
   independently? Does a first token in the ramp take under 1 s at p99? What do a node and a gateway cost with a network?
2. **Zone** (240 nodes, 472 cores). A rack is a sixth of the nodes. Does one etcd take its 18,000 swaps within the goal,
   and do two copies return within 5 s, where they took 27?
3. **Three cells** (375 nodes, 372 cores). Do the hosts of the layout `fleet` carry their load, with forwarders?
4. **Fleet** (2,000 nodes, 2,048 cores). Does anything grow with 16 cells and 96 gateways that three cells did not show?

Each runs only when the one before has passed.

5. **Zone again.** Its first run failed. Do even followers and batched TLS input end the suspicions after 600 ms, and the pauses over 3 s?
6. **Zone a third time.** With larger rounds, and swaps that leave a slow coordinator, does a frozen rack with etcd's leader pause for under 3 s?
7. **Three cells again,** with three nodes on four cores, because eight on five did not fit. Do forwarders and chat pass all six faults at the full rate?
