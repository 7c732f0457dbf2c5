"""An Idempotency-Key is forgotten while its stored response exists, if an earlier attempt's session was lost.

--control loses no session.
"""

import argparse
import signal
import time

from local_cluster import Cluster, SetupError, create_parser, fetch_response, post_json, run_scenario


def reproduce_bug(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(7, ["--block-size", "1024", "--idle-timeout", "10s"], gateway_flags=["--idle-timeout", "10s"])
    port, headers = cluster.gateways[0].port, {"Idempotency-Key": "key-1"}
    body = {"model": "fake-random", "input": "Hello", "max_output_tokens": 4000, "background": True}
    response = post_json(port, "/v1/responses", body, headers)
    if not arguments.control:
        time.sleep(1)
        session = fetch_response(port, "GET", "/v1/sessions/" + response["id"].split("_")[1])[1]
        holders = [session["standby"], session["owner"], *session["buddies"]]
        for name in holders:
            cluster.nodes[name].send_signal(signal.SIGSTOP)  # None may take over from another.
        for name in holders:
            cluster.nodes[name].kill_process()
        deadline = time.monotonic() + 30
        while fetch_response(port, "GET", f"/v1/responses/{response['id']}")[0] != 410:
            if time.monotonic() > deadline:
                raise SetupError("the session was not lost within 30 s")
            time.sleep(0.2)
        time.sleep(1)
        response = post_json(port, "/v1/responses", body, headers)
    time.sleep(25)
    if fetch_response(port, "GET", f"/v1/responses/{response['id']}")[1].get("status") != "in_progress":
        raise SetupError("the keyed response is not running")
    retry = post_json(port, "/v1/responses", body, headers)
    return "" if retry["id"] == response["id"] else f"the retry started {retry['id']} while {response['id']} of the same key is running"


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), reproduce_bug)
