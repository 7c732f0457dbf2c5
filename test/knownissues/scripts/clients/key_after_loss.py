"""An Idempotency-Key is forgotten while its stored response exists, if an earlier attempt's session was lost.

--control loses no session.
"""

import os
import signal
import time

from harness import Cluster, SetupError, post_json, request_json, run_reproduction


def reproduce(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, "--block-size", "1024", "--nodes", "7", "--idle-timeout", "10s") as cluster:
        url, headers = cluster.get_url(), {"Idempotency-Key": "key-1"}
        body = {"model": "fake-random", "input": "Hello", "max_output_tokens": 4000, "background": True}
        response = post_json(url, "/v1/responses", body, headers)
        if not is_control:
            time.sleep(1)
            session = request_json(url, "GET", "/v1/sessions/" + response["id"].split("_")[1])[1]
            holders = [session["standby"], session["owner"], *session["buddies"]]
            for name in holders:
                os.kill(cluster.get_member(name)["pid"], signal.SIGSTOP)  # None may take over from another.
            for name in holders:
                cluster.kill_member(name)
            deadline = time.monotonic() + 30
            while request_json(url, "GET", f"/v1/responses/{response['id']}")[0] != 410:
                if time.monotonic() > deadline:
                    raise SetupError("the session was not lost within 30 s")
                time.sleep(0.2)
            time.sleep(1)
            response = post_json(url, "/v1/responses", body, headers)
        time.sleep(25)
        if request_json(url, "GET", f"/v1/responses/{response['id']}")[1].get("status") != "in_progress":
            raise SetupError("the keyed response is not running")
        retry = post_json(url, "/v1/responses", body, headers)
    return None if retry["id"] == response["id"] else f"the retry started {retry['id']} while {response['id']} of the same key is running"


if __name__ == "__main__":
    run_reproduction(reproduce)
