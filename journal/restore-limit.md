# The restore limit

## Problem

Three rules bounded a failover's pause, and none fitted current models.

- Generation waited while a buddy lacked 256 tokens. An engine with blocks of 1,152 tokens could never have generated one, and 450 MB of recurrent state would have been copied every 128 tokens.
- A first token waited for all but those 256 tokens: 12 s for a 13 GB prompt at 100 Gbit/s, and 150 s at the default link. Six such prompts were admitted at once (measured with a mock engine).
- `--restore-rate` limited the imports, but nothing limited the prefill. 96 inherited streams that each lack 256 tokens take 2.5 s at 10,000 tokens a second (computed). Its default also left GPUs idle: 5.3 streams a node, where the caches held 7.3 (simulated).

## Decision

The buddy decides, because only it knows what it backs for each rack. Imports and least lags must fit into `--pause-limit` less 1.5 s. Half of what remains is divided among the turns as further lag, which the `Ack` carries when it changes. The other half is for the prompts with which a restore shares the engine: the fake engine gives each half of its rate.

| Question | Chosen | Rejected |
|---|---|---|
| Before any rate is known | The least lag, and no refusal for prefill time | An assumed rate is wrong by a factor of 100 for either a CPU or a GPU. |
| A buddy that has never prefilled | It takes its owners' rates. | A probe at start-up sees only short contexts, and the import of its blocks would hit the engine's own cache. |
| The estimate | The median of 3 to 7 samples for each doubling of the position | A mean lets one kernel compilation refuse turns, and one cache hit permit a whole context as lag. |
| A sample | 500 ms, or a whole busy period | A step's blocks arrive in a burst, so the median of 10 ms samples was the rate of the export, five times too high if that takes a fifth of the step (computed). |
| Imports | Only large restores are timed. | A next turn's blocks are usually still on the GPU, and a small import measures the wait for a step. |
| `--instant-prompts` | The fake engine declares its rate as an upper bound. | Its prompts show a rate that its rebuilds lack. |
| Beside the last release | 256 tokens in both directions | |
| Whether a copy is complete | Still all but 256 tokens, which are in transit | With the permitted lag, a drain would hand over to a buddy that lacks 7,500 tokens, and pause for 0.75 s instead of one step. |

The assumed import rate went from 8 to 16 GiB a second, because a restore no longer passes through the staging memory. That is two thirds of PCIe 4.0 with 16 lanes, and was not measured.

## What failed in the simulator

- **Reducing a lag that is in use** would stop a stream whenever another turn arrives. A turn now keeps its present lag until the copy catches up.
- **Keeping only 32 tokens beyond the present lag** made every such stream look about to stop, so the rest of its prompt got the highest priority. Logs starved, and a drain took 104 s instead of 74 s.
- **A large lag on a full link** only lets unpaced streams build a backlog. Generation now adds no more than the link copies within the budget. Without a floor of 256 tokens on that, 200 streams on a link of 38 blocks a second paused for 3.04 s.
- **A prompt's whole lag on a link slower than the prefill** delayed other first tokens by over 4 s. There, the prompts now share what the link copies within the budget. Of 459 seeds on a full link, 58 then time a drain out and 4 pause for over 3 s, against 56 and 7 with the fixed lag.
- **The lag in every `Ack`**, two bytes, exceeded the link budget by 0.2% in 3 of 10 seeds of a burst on that link. So did 6 of 80 runs before the change. The cause is the 32 tokens that each stream may generate ahead, whose `Append`s cannot be withheld. On a small link, that number now falls to 8, and 24 of 24 seeds pass.
- **A lag below 256 tokens at a new epoch** turned the blocks of a repair into blocks for which tokens wait: a pause of 3.03 s.
- **An early first token with snapshots** stopped after two tokens, because that lag falls only when a whole snapshot has arrived. It now waits if the link needs over half of the budget for the rest.

## Results

Simulated, with a link of half the prefill rate: the first token of 20,000 comes after 2.6 s instead of 4 s, and a crash at that moment pauses the stream for 0.75 s.

Simulated, as the share of the survivors' caches that is admitted. Each GPU holds 900,000 tokens of 128 KiB, and no request is repeated:

| Nodes, racks | Contexts | In all | Before the first refusal |
|---|---|---|---|
| 16, 8 | 100,000 | 96% | 96% |
| 16, 8 | 60,000 | 95% | 95% |
| 16, 8 | 25,000 | 93% | 93% |
| 16, 8 | 10,000 to 150,000 | 90% | 83% |
| 32, 8 | 100,000 | 89% | 88% |
| 32, 16 | 10,000 to 150,000 | 84% | 82% |
| 48, 48 | 100,000 | 86% | 86% |

A buddy used to report too few free blocks for a context that exceeds the limit, although it admits a single one. Owners then could not tell a free buddy from a full one. It now reports no limit while it backs no turn of that rack. Wider scattering was not needed.

Measured with the fake engine on 32 virtual cores, as the longest pause in ms of each of three runs (`tandem bench --workload fast`, and `--workload hybrid --memory 28GiB`). A time limit of 115 s ended all runs of Fast and the first of Hybrid early. The last column is one run of Fast with 120 streams on 6 nodes and 3 cores.

| Fault | Hybrid | Fast | Small Fast |
|---|---|---|---|
| Crash | **1,942**, 184, 158 | 164, 148, 57 | |
| Freeze | 488, 424, 508 | 191, 184, 160 | |
| Rack | 802, 716, 531 | 169, 61 | |
| Owner and buddy | 245, 266 | 880 | 670 |
| Successor | 323, 312 | | 56 |
| Drain | 177, 510 | | 58 |
| Process group | | | 50 |

One crash missed the goal of 1.5 s, and its cause is unknown. In that run, the first tokens also took up to 17 s instead of 6, and the virtual machine waited for its host three to eight times as long. The rule permits about 0.75 s of prefill there. Two interrupted runs counted failovers from healthy nodes (3 and 591). They may be those of the fault that was in progress, which was not checked. [Later runs](fast-and-hybrid.md) reproduced such a count.

## Log protection

`protection=log` is a property of a session's first turn, like its cache salt, so no follower has to acquire blocks between turns. Its followers list no blocks. Copying them with spare link would shorten some pauses, but the operator chooses this protection to save that link and memory. `--log-only-standbys` stays, because it keeps the pause of a single fault.
