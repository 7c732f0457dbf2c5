"""A delete without ?uid= that arrives late deletes the next session with its ID.

The request's last bytes stand for a delay in a proxy or a frozen gateway. --control binds it with ?uid=.
"""

import argparse
import socket
import urllib.request

from local_cluster import Cluster, SetupError, create_parser, run_scenario, send_request


def reproduce_bug(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(3, ["--block-size", "1024"])
    port, path = cluster.gateways[0].port, "/v1/sessions/reused"

    def create_session(prompt: str) -> int:
        return send_request(port, "POST", "/v1/sessions", {"id": "reused", "model": "fake", "prompt": prompt, "max_tokens": 1})[0]

    statuses = [create_session("First")]
    with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}") as response:
        query = "?uid=" + response.headers["Tandem-Session-Uid"] if arguments.control else ""
    with socket.create_connection(("127.0.0.1", port)) as delayed:
        delayed.sendall(f"DELETE {path}{query} HTTP/1.1\r\nHost: localhost\r\n".encode())
        statuses += [send_request(port, "DELETE", path)[0], create_session("Second")]
        delayed.sendall(b"\r\n")
        delayed.recv(1024)
    if any(status >= 300 for status in statuses):
        raise SetupError(f"the statuses are {statuses}")
    return "the next session is deleted" if send_request(port, "GET", path)[0] == 404 else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), reproduce_bug)
