"""In a rollout of weights, the last old node crashes while it runs turns, and then restarts.

With its former weights, the turns must continue with the same bytes. With --weights v2, they cannot. Their
sessions must then take a next turn, and the SDKs' retries of the other APIs' requests must succeed.
"""

import argparse
import hashlib
import http.client
import json
import shlex
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import crashing_engine
from local_cluster import Cluster, Json, Stream, build_prompt, create_parser, require_condition, run_scenario, summarize_streams, wait_until

MAX_TOKENS = 400


def format_engine_flag(weights: str) -> str:
    return "--engine-command=" + shlex.join([sys.executable, crashing_engine.__file__, f"--weights={weights}"])


def post_with_retries(port: int, path: str, body: Json, idempotency_key: str) -> list[int]:
    """Return the status of each attempt. Like the SDKs, it repeats a request twice after a 503."""
    statuses: list[int] = []
    while len(statuses) < 3 and statuses[-1:] in ([], [503]):
        time.sleep(min(len(statuses), 1))  # Retry-After
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        connection.request("POST", f"/v1/{path}", json.dumps(body), {"Idempotency-Key": idempotency_key} if idempotency_key else {})
        statuses.append(connection.getresponse().status)
        connection.close()
    return statuses


def check_restart(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(2, [format_engine_flag("v1")])
    port = cluster.gateways[0].port
    streams = [cluster.create_session(f"s{index}", build_prompt("equal", 500), MAX_TOKENS, "tiny") for index in range(6)]
    chat = {"model": "tiny", "messages": [{"role": "user", "content": "Hello"}], "max_tokens": MAX_TOKENS}
    executor = ThreadPoolExecutor(4)
    response = {"model": "tiny", "input": "Hello", "max_output_tokens": MAX_TOKENS}
    requests = [(port, path, body, key) for path, body in [("chat/completions", chat), ("responses", response)] for key in ["", path]]
    results = [executor.submit(post_with_retries, *request) for request in requests]
    require_condition(lambda: all(stream.events for stream in streams), 10, "the streams deliver tokens")
    cluster.start_node(2, [format_engine_flag("v2")])
    cluster.start_node(3, [format_engine_flag("v2")])
    cluster.wait_until_ready()
    for name, weights in [("node-0", "v2"), ("node-1", arguments.weights)]:
        token_count = len(streams[0].events)
        require_condition(lambda: len(streams[0].events) > token_count + 60, 10, "the streams continue")  # noqa: B023
        cluster.nodes[name].kill_process()
        cluster.nodes[name].start_process(format_engine_flag(weights))
    wait_until(lambda: all(stream.outcome for stream in streams), 30)
    outcomes, statuses = {stream.outcome for stream in streams}, [result.result() for result in results]
    summary = f"{summarize_streams(streams)}; statuses of the other requests: {statuses}"
    print(summary)
    if arguments.weights == "v1":
        return "" if outcomes == {"done length"} and statuses == [[200]] * len(requests) and is_output_of_old_weights(streams) else summary
    turns = []
    for stream in streams:
        body = {"after": cluster.get_status(stream.session_id).get("last_event_id"), "input": "Next", "max_tokens": 4}
        turns.append(Stream(stream.session_id, port, "POST", f"/v1/sessions/{stream.session_id}/turns", body))
        time.sleep(0.05)
    wait_until(lambda: all(turn.outcome for turn in turns), 15)
    has_passed = all(outcome.startswith("error") for outcome in outcomes) and all(turn.outcome == "done length" for turn in turns)
    return "" if has_passed and all(codes[0] == 503 and codes[-1] == 200 for codes in statuses) else f"{summary}; next turns: {dict(Counter(turn.outcome for turn in turns))}"


def is_output_of_old_weights(streams: list[Stream]) -> bool:
    context = bytearray(build_prompt("equal", 500).encode())
    expected = []
    for _ in range(MAX_TOKENS):
        context += hashlib.sha256(b"v1" + context[-64:]).digest()[:4]
        expected.append(int.from_bytes(context[-4:], "little"))
    return all([json.loads(event)["token"] for event in stream.events] == expected for stream in streams)


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--weights", choices=["v1", "v2"], default="v1", help="of the restarted node")
    run_scenario(parser, check_restart)
