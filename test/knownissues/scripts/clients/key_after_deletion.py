"""A deleted response that had an Idempotency-Key returns: its text is replayed, or its ID names another text.

--control sends no key.
"""

import argparse
import time

from local_cluster import Cluster, SetupError, create_parser, fetch_response, post_json, run_scenario


def reproduce_bug(cluster: Cluster, arguments: argparse.Namespace) -> str:
    failures = []
    cluster.start_members(4, ["--block-size", "1024"])
    port, body = cluster.gateways[0].port, {"model": "fake-random", "input": "Hello", "max_output_tokens": 8}
    for has_successor in (True, False):
        headers = {} if arguments.control else {"Idempotency-Key": f"key-{has_successor}"}
        first = post_json(port, "/v1/responses", body, headers)
        if has_successor:
            post_json(port, "/v1/responses", {**body, "previous_response_id": first["id"]})
        if fetch_response(port, "DELETE", f"/v1/responses/{first['id']}")[0] != 200:
            raise SetupError("the DELETE failed")
        time.sleep(1)
        retry_status, retry = fetch_response(port, "POST", "/v1/responses", body, headers=headers)
        status, stored = fetch_response(port, "GET", f"/v1/responses/{first['id']}")
        if status == 200:
            failures.append(f"GET of the deleted ID has status 200 (same text: {stored['output'] == first['output']})")
        elif retry_status == 200 and retry["id"] == first["id"]:
            failures.append(f"the retry returns the deleted response with store={retry['store']}, but GET of its ID has status {status}")
    return "; ".join(failures)


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), reproduce_bug)
