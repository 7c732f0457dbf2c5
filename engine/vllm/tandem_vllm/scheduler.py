"""vLLM's scheduler, changed so that no prefill delays a stream that the node has taken over."""

from vllm.v1.core.sched.scheduler import Scheduler


def compute_fair_share(demands: list[int], budget: int) -> int:
    """Return the largest cap, from 1 to budget, with which the capped demands fit into budget."""
    remaining = budget
    for index, demand in enumerate(sorted(demands)):
        share = remaining // (len(demands) - index)
        if demand > share:
            return max(share, 1)
        remaining -= demand
    return budget


class FairScheduler(Scheduler):
    """vLLM gives a step's whole token budget to the oldest prefill, so later requests wait until that has ended."""

    def _effective_long_prefill_threshold(self, num_eligible_reqs: int) -> int:
        demands = [request.num_tokens - request.num_computed_tokens for request in self.requests.values()]
        share = compute_fair_share(demands, self.max_num_scheduled_tokens)
        return min(share, super()._effective_long_prefill_threshold(num_eligible_reqs) or share)
