"""A gateway of the last release returns a stored custom tool call as a function call.

--control restarts the reading gateway with the current binary.
"""

import contextlib
import os
import time

from harness import Cluster, SetupError, post_json, request_json, run_reproduction


def reproduce(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, "--block-size", "1024", "--gateways", "2") as cluster:
        original = post_json(cluster.get_url(), "/v1/responses", {"model": "fake-agent", "input": "Hello", "tools": [{"type": "custom", "name": "patch"}]})
        reader = cluster.members["gateways"][1]
        cluster.kill_member(reader["name"])
        time.sleep(1)
        if not is_control:
            reader["command"][0] = os.environ["TANDEM_RELEASE_PATH"]
        cluster.restart_member(reader["name"])
        for _ in range(200):
            time.sleep(0.1)
            with contextlib.suppress(ConnectionError):
                status, stored = request_json(cluster.get_url(1), "GET", f"/v1/responses/{original['id']}")
                if status == 200:
                    actual, expected = stored["output"][0]["type"], original["output"][0]["type"]
                    return None if actual == expected else f"the item has type {actual}, expected {expected}"
        raise SetupError("the restarted gateway did not return the response within 20 s")


if __name__ == "__main__":
    run_reproduction(reproduce)
