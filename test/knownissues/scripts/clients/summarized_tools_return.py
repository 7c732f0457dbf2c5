"""A response without tools gets every tool definition that earlier summaries have replaced.

--control declares one unrelated tool with tool_choice none.
"""

import argparse
from typing import Any

from local_cluster import Cluster, create_parser, fetch_response, post_json, run_scenario

SEARCH_TOOL = {"type": "tool_search", "execution": "client", "parameters": {"type": "object"}}


def load_and_compact(port: int, round_count: int, description_size: int) -> str:
    """Returns the ID of a response after round_count rounds, of which each loads one tool and is compacted."""
    previous_id = None
    for index in range(round_count):
        tool = {"type": "function", "name": f"tool_{index}", "description": "x" * description_size}
        previous_id = post_json(port, "/v1/responses", {
            "model": "fake-agent", "seed": 1, "previous_response_id": previous_id, "tools": [SEARCH_TOOL], "tool_choice": "none",
            "input": [{"type": "tool_search_output", "call_id": "c1", "tools": [tool]}, {"role": "user", "content": "Continue."}],
            "context_management": [{"type": "compaction", "compact_threshold": 1000}]})["id"]
    return str(previous_id)


def reproduce_bug(cluster: Cluster, arguments: argparse.Namespace) -> str:
    options: dict[str, Any] = {"tools": [{"type": "function", "name": "other"}], "tool_choice": "none"} if arguments.control else {}
    failures = []
    cluster.start_members(3, ["--block-size", "1024", "--token-rate", "0", "--instant-prompts"])
    for round_count, description_size in ((3, 8_000), (11, 400_000)):
        previous_id = load_and_compact(cluster.gateways[0].port, round_count, description_size)
        for path in ("/v1/responses", "/v1/responses/compact"):
            status, result = fetch_response(cluster.gateways[0].port, "POST", path, {"previous_response_id": previous_id, "input": "Thanks.", **options})
            outcome = result["error"]["message"] if status != 200 else f"{result['usage']['input_tokens']} input tokens, last item {result['output'][-1]['type']}"
            print(f"{round_count} rounds, {path}: {status} {outcome}")
            if status != 200 or result["usage"]["input_tokens"] > 1000 or result["output"][-1]["type"] == "function_call":
                failures.append(f"{path}: {status} {outcome}")
    return "; ".join(failures)


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), reproduce_bug)
