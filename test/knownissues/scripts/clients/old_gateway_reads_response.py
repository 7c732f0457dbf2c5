"""A gateway of the last release returns a stored custom tool call or compaction with another item type.

--control restarts the reading gateway with the current binary.
"""

import contextlib
import os
import time

from harness import Cluster, SetupError, post_json, request_json, run_reproduction


def wait_until_readable(url: str, response_id: str) -> None:
    for _ in range(200):
        time.sleep(0.1)
        with contextlib.suppress(ConnectionError):
            if request_json(url, "GET", f"/v1/responses/{response_id}")[0] == 200:
                return
    raise SetupError("the restarted gateway did not return a response with a function call within 20 s")


def reproduce(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, "--block-size", "1024", "--gateways", "2") as cluster:
        url, body = cluster.get_url(), {"model": "fake-agent", "input": "Hello"}
        plain = post_json(url, "/v1/responses", {**body, "tools": [{"type": "function", "name": "patch"}]})
        originals = [
            post_json(url, "/v1/responses", {**body, "tools": [{"type": "custom", "name": "patch"}]}),
            post_json(url, "/v1/responses", {**body, "input": "Hello. " * 1000, "context_management": [{"type": "compaction", "compact_threshold": 1000}]}),
        ]
        reader = cluster.members["gateways"][1]
        cluster.kill_member(reader["name"])
        time.sleep(1)
        if not is_control:
            reader["command"][0] = os.environ["TANDEM_RELEASE_PATH"]
        cluster.restart_member(reader["name"])
        wait_until_readable(cluster.get_url(1), plain["id"])
        for original in originals:
            status, stored = request_json(cluster.get_url(1), "GET", f"/v1/responses/{original['id']}")
            if status == 500 and not is_control:  # The SDKs retry it.
                continue
            actual, expected = stored["output"][0]["type"] if status == 200 else f"status {status}", original["output"][0]["type"]
            if actual != expected:
                return f"the item has type {actual}, expected {expected}"
    return None


if __name__ == "__main__":
    run_reproduction(reproduce)
