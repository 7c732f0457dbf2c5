"""While a turn waits for the last old node of a rollout, the completed responses of its session must be readable.

They must also be continued, as by the retry of the interrupted request.
--control restarts that node at once with the new weights.
"""

import argparse
import http.client
import json
import shlex
import sys
import time

import crashing_engine
from local_cluster import Cluster, SetupError, create_parser, run_scenario, send_request


def format_engine_flag(weights: str) -> str:
    return "--engine-command=" + shlex.join([sys.executable, crashing_engine.__file__, f"--weights={weights}"])


def check_previous_response(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(2, [format_engine_flag("v1")])
    port = cluster.gateways[0].port
    _, first = send_request(port, "POST", "/v1/responses", {"model": "tiny", "input": "Hello " * 100, "max_output_tokens": 20})
    body = {"model": "tiny", "input": "Next", "previous_response_id": first["id"], "max_output_tokens": 2000}
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    connection.request("POST", "/v1/responses", json.dumps({**body, "stream": True}))
    stream = connection.getresponse()
    if stream.getheader("Tandem-Session-Id", "-") not in first["id"]:
        raise SetupError("the second response has another session")
    for index in (2, 3):
        cluster.start_node(index, [format_engine_flag("v2")])
    cluster.wait_until_ready()
    cluster.nodes["node-0"].kill_process()
    cluster.nodes["node-0"].start_process(format_engine_flag("v2"))
    time.sleep(2)
    cluster.nodes["node-1"].kill_process()
    if arguments.control:
        cluster.nodes["node-1"].start_process(format_engine_flag("v2"))
    print("the stream ended with:", stream.read().strip().rsplit(b"\n", 1)[-1][:200])
    start_time = time.monotonic()
    while True:
        statuses = [
            send_request(port, "GET", f"/v1/responses/{first['id']}", timeout=30)[0],
            send_request(port, "POST", "/v1/responses", {**body, "max_output_tokens": 4}, timeout=30)[0],
            send_request(port, "POST", "/v1/responses", {"model": "tiny", "input": "Unrelated", "max_output_tokens": 4})[0],
        ]
        summary = f"{time.monotonic() - start_time:.0f} s after the stream's end, the GET of the first response, the retry and an unrelated request get {statuses}"
        print(summary)
        if statuses == [200] * 3:
            return ""
        if time.monotonic() - start_time > arguments.duration:
            return summary


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--duration", type=float, default=10, help="seconds for which to repeat the requests")
    run_scenario(parser, check_previous_response)
