"""A deleted response that had an Idempotency-Key returns: its text is replayed, or its ID names another text.

--control sends no key.
"""

import time

from harness import Cluster, SetupError, post_json, request_json, run_reproduction


def reproduce(binary: str, is_control: bool) -> str | None:
    failures = []
    with Cluster(binary, "--block-size", "1024") as cluster:
        url, body = cluster.get_url(), {"model": "fake-random", "input": "Hello", "max_output_tokens": 8}
        for has_successor in (True, False):
            headers = {} if is_control else {"Idempotency-Key": f"key-{has_successor}"}
            first = post_json(url, "/v1/responses", body, headers)
            if has_successor:
                post_json(url, "/v1/responses", {**body, "previous_response_id": first["id"]})
            if request_json(url, "DELETE", f"/v1/responses/{first['id']}")[0] != 200:
                raise SetupError("the DELETE failed")
            time.sleep(1)
            retry_status, retry = request_json(url, "POST", "/v1/responses", body, headers)
            status, stored = request_json(url, "GET", f"/v1/responses/{first['id']}")
            if status == 200:
                failures.append(f"GET of the deleted ID has status 200 (same text: {stored['output'] == first['output']})")
            elif retry_status == 200 and retry["id"] == first["id"]:
                failures.append(f"the retry returns the deleted response with store={retry['store']}, but GET of its ID has status {status}")
    return "; ".join(failures) or None


if __name__ == "__main__":
    run_reproduction(reproduce)
