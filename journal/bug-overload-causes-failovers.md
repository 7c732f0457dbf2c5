# Faults and overloads that caused other failovers

**Found by** the [runs on separate machines](recovery-on-separate-machines.md), the [benchmark of etcd](etcd-rack-burst.md) and an [independent model-run check](independent-check-of-new-core.md). Each case was repeated once on one machine, after the fix for [saturated gateways](bug-saturated-gateway.md). The machine was busy, and the sizes are far below the original ones, so a pass does not show that a case is fixed.

## Did not reproduce

Each row is `tandem bench --block-size 64 --instant-prompts` with these flags. None had a failover from a healthy node.

| Case | Flags | Cores | Longest pause, s |
|---|---|---|---|
| A rack's crash among idle sessions | `--nodes 24 --racks 6 --coordinators 3 --gateways 2 --streams 1200 --idle-sessions 24000 --unchecked-idle-share 0.5 --start-rate 2000 --fault rack-kill --faults 1 --memory 1GiB` | 10 | 0.28; our time limit ended its cleanup |
| A frozen rack, and deletes of all 12,600 sessions at the end | `--nodes 12 --racks 6 --coordinators 3 --gateways 2 --streams 600 --idle-sessions 12000 --start-rate 2000 --fault rack-pause --faults 1 --memory 1GiB` | 3 | 1.2 |
| Long prompts at three times the slots | `--nodes 4 --max-streams 32 --streams 300 --prompt-tokens 100000 --max-tokens 400 --allow-refusals --duration 8s --wait-timeout 10s --memory 2GiB` | 3 | 0.22, at 3,551 of 3,840 tokens a second |
| Pauses while prompts arrive | `--nodes 6 --racks 3 --streams 400 --prompt-tokens 100000 --start-rate 100 --duration 5s --memory 2GiB` | 3 | 1.8 |

In the last run, first tokens took up to 17 s, because the inputs arrived faster than the cores could take them. The original pauses of 3 to 9 s came with nodes that found their paths slow, which a gateway's backlog then caused. That would fit, but is unconfirmed.

`TestStorms`, with 1,500 creates and deletes during each fault, passed with a longest gap of 0.43 s. A script that deleted 8,000 sessions from 512 threads and killed a node had no false failover, but 198 deletes got 503, and it measured pauses of 4.3 s. Its readers shared one Python process with those threads, and its cores with other tests, so we cannot attribute the pauses.

## Still open

- **A rack's loss on very slow hosts** (`TestRackLossOnSlowerHosts`). With a third of the hosts at 5% of the link budget, 299 sessions failed over from healthy nodes before a pause reached 3 s. One request for a log fills such a host's queue for as long as the failure timeout. [Copies that cause failovers](copy-congestion.md) has the attempts so far.
- **A drain of six of eight nodes that lack CPU** (`drain_under_cpu_shortage`). With 600 streams, two runs logged 387 and 416 failovers from healthy nodes, and paused for 7.6 s. Our reading is that the two remaining nodes need four times their former CPU, answer later than the adaptive timeout's limit of 1 s, and get further copies with each false failover. No fix was tried. A longer timeout would break the 3 s for a frozen node, so the receiver of a move would have to refuse it while it is short of CPU.
