"""With an Idempotency-Key, a conversation's ordinary next turn sometimes misses the cache, without a fault.

--control sends no keys.
"""

import secrets
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, post_json, run_reproduction

CONVERSATION_COUNT, TURN_COUNT = 400, 6


def reproduce(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, "--block-size", "1024", "--nodes", "6", "--gateways", "2", "--token-rate", "0", "--instant-prompts") as cluster:
        def list_misses(conversation_index: int) -> list[tuple[int, int]]:
            """Returns (cached tokens, tokens of the previous turn) for each turn that misses over two blocks."""
            previous, misses = None, []
            for turn_index in range(TURN_COUNT):
                body = {"model": "fake", "max_output_tokens": 20, "input": secrets.token_hex(400 if previous else 4000),
                        "previous_response_id": previous and previous["id"]}
                headers = {} if is_control else {"Idempotency-Key": f"{conversation_index}-{turn_index}"}
                response = post_json(cluster.get_url(secrets.randbelow(2)), "/v1/responses", body, headers)
                cached_tokens = response["usage"]["input_tokens_details"]["cached_tokens"]
                if previous and cached_tokens < previous["usage"]["total_tokens"] - 32:
                    misses.append((cached_tokens, previous["usage"]["total_tokens"]))
                previous = response
            return misses

        with ThreadPoolExecutor(16) as pool:
            misses = [miss for conversation in pool.map(list_misses, range(CONVERSATION_COUNT)) for miss in conversation]
    return f"{len(misses)} of {CONVERSATION_COUNT * (TURN_COUNT - 1)} next turns miss; (cached, expected) tokens: {sorted(misses)[:12]}" if misses else None


if __name__ == "__main__":
    run_reproduction(reproduce)
