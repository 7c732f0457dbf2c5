"""With an Idempotency-Key, a conversation's ordinary next turn sometimes misses the cache, without a fault.

--control sends no keys.
"""

import argparse
import secrets
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, create_parser, post_json, run_scenario

CONVERSATION_COUNT, TURN_COUNT = 400, 6


def reproduce_bug(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(6, ["--block-size", "1024", "--token-rate", "0", "--instant-prompts"], gateway_count=2)
    def list_misses(conversation_index: int) -> list[tuple[int, int]]:
        """Returns (cached tokens, tokens of the previous turn) for each turn that misses over two blocks."""
        previous, misses = None, []
        for turn_index in range(TURN_COUNT):
            body = {"model": "fake", "max_output_tokens": 20, "input": secrets.token_hex(400 if previous else 4000),
                    "previous_response_id": previous and previous["id"]}
            headers = {} if arguments.control else {"Idempotency-Key": f"{conversation_index}-{turn_index}"}
            response = post_json(secrets.choice(cluster.gateways).port, "/v1/responses", body, headers)
            cached_tokens = response["usage"]["input_tokens_details"]["cached_tokens"]
            if previous and cached_tokens < previous["usage"]["total_tokens"] - 32:
                misses.append((cached_tokens, previous["usage"]["total_tokens"]))
            previous = response
        return misses

    with ThreadPoolExecutor(16) as pool:
        misses = [miss for conversation in pool.map(list_misses, range(CONVERSATION_COUNT)) for miss in conversation]
    return f"{len(misses)} of {CONVERSATION_COUNT * (TURN_COUNT - 1)} next turns miss; (cached, expected) tokens: {sorted(misses)[:12]}" if misses else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), reproduce_bug)
