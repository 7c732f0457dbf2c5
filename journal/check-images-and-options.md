# An independent check of images and evaluation options

This check was model-run, by a model that had written none of the code. Its client and checker are outside the repository.

## Promises checked

- A stream has no gap, duplicate or fork, and resumes within 3 s of a node's failure. It ends with an error only if a gateway, the store or etcd's quorum fails.
- Images, `logprobs`, `n`, `return_token_ids`, `min_tokens`, `ignore_eos`, `stop_token_ids`, `logit_bias` and `/tokenize` give the same answer with faults and caches as without.
- A keyed retry gets the same answer at no further cost. The bill equals the answer's usage, and a refused turn is free.
- Stored responses and their image files survive the loss of all members.
- The limits on images and `--image-hosts` hold, and inputs within them succeed.
- A member of 369a5d5 never drops an image or an option silently.

## Method

Between 20 and 60 clients, a third of them in bursts, ran seeded conversations of up to five turns through five endpoints. Conversations shared their first text and differed in their images. Half of the requests had a key. Five nodes, two gateways and three coordinators of the fake engine shared three cores of a busy machine. The store was a mock of S3.

Members were killed, frozen or drained, at most two nodes at once, and a node was cut off with nftables. The store refused requests, stalled or lost replies. Each run except the roll ended with a kill of all members and a read of each stored response.

A second cluster, without faults or a cache, then repeated each conversation. The checker compares text, calls, token IDs, log probabilities and usage, finds each image's digest in the returned prompt, and adds up the usage records. It rejected all 14 kinds of falsified records.

## Results

| Run | Faults | Completed turns | With images |
|---|---|---|---|
| Mixed faults | 19 | 865 | 491 |
| Log protection, with kills and freezes of engine processes | 10 | 965 | 492 |
| Six slots a node, `--queue-timeout 8s` | 22 | 1,112 | 612 |
| A saturated link of 100 Mbit/s | 7 | 575 | 296 |
| A roll from 369a5d5 and back | 13, and 20 restarts | 717 | 198 |
| Four `llama-server`s, with a random model and with SmolLM2 | 33 | 726 | 0 |

No answer differed from the reference, and no bill of a completed turn was wrong. The roll's bills were not compared. With `llama-server`, which is not exact, the checks were the options' rules, the tokens against the text, retries, bills, and 264 log probabilities against a fresh prefill.

None of the queue's 228 refusals was billed. Two unstreamed turns were billed and got `store_unavailable` at their end, as documented. On the saturated link, a repair took up to 32 s or more, ten streams were silent for over 3 s, and a drain exceeded 30 s. Those streams appear to have waited for their first token, as the known issue of that link describes.

| Finding | Outcome |
|---|---|
| After a rollback, a gateway of 369a5d5 continued a stored response without its images, and reported nothing. | Fixed. That gateway now answers 500, also for a read of such a response. |
| A request with 48 MB of images on a link of 1 Gbit/s, or 4 MB on 100 Mbit/s, always got a 503 after 7.5 s. Only large messages got a longer timeout. | Fixed. The first now starts after 10.4 s. |
| A cached session's log filled with log probabilities, so a turn ended after 9,719 of 16,000 tokens. | Fixed independently, and verified. |
| A gateway of 369a5d5 returns a stored response without its log probabilities. | Open, because that release skips what it does not know in a token. |
| With only two nodes left of this release, one's crash ends the turns with images or options with `protection_lost`. | An upgrade step. A drain waits for those turns instead. |
| A keyed retry of a chat completion fetches its image URLs again, and gets a 400 once one has expired. | Open. |
| A gateway that has just started can list `prompt.control_tokens` as ignored, although it was applied. | Open, and seen seven times. |
| A gateway answered a request with images with 404 `model_not_found`, 14 ms after it began to listen and without a check of its `/readyz`. | Open, and seen once. It probably had no list of members yet. |

A first roll showed 135 differing answers. The checker had sent several text parts, which the two releases join differently, as the changelog says. With one part, none differed.

Two further runs found nothing: 1,310 turns with TLS through eight kills of all members, and 885 through a rollback of the nodes before the gateways. A first run of the hybrid layout was void, because its reference had the other layout.

## The final code

The table's runs and one of the hybrid layout were repeated at 000e450c, on two to four cores each. The fake engine completed 9,466 turns, 4,994 of them with images, through 116 faults and a roll. `llama-server` completed 840 through 32 faults. No answer differed, and no bill of a completed turn was wrong. None of the queue's 256 refusals was billed, but nine unstreamed turns that ended with `store_unavailable` were. On the saturated link, two streams were silent for over 3 s, and two repairs exceeded 30 s.

## Not run

vLLM, SGLang, a trained model with vision, the mock of `llama-server`, a real object store, several cells, tenants, the session API, and clients that cancel or disconnect during a fault.
