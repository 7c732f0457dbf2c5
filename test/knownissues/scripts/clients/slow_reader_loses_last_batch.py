"""After one node's crash, a steady slow reader of a chat stream must get its last tokens, not session_deleted.

The time is scaled by 20: --abandon-timeout is 3 s, and the clients read 10 KB/s. --control omits the crash.
"""

import argparse
import http.client
import json
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, SetupError, create_parser, run_scenario

STREAM_COUNT = 80


def read_stream(port: int, index: int) -> str:
    """Reads one chat stream at 10 KB/s at most, and returns "complete" or its error code."""
    time.sleep(index * 0.01)
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.sock = socket.socket()
    connection.sock.settimeout(60)
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
    connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    connection.sock.connect(("127.0.0.1", port))
    body = {"model": "fake", "stream": True, "max_tokens": 1450 + 5 * index, "messages": [{"role": "user", "content": f"Stream {index}"}]}
    connection.request("POST", "/v1/chat/completions", json.dumps(body))
    response, content = connection.getresponse(), bytearray()
    if response.status != 200:
        raise SetupError(f"the status is {response.status}, expected 200: {response.read()!r}")
    while chunk := response.read(1024):
        content += chunk
        time.sleep(0.1)
    connection.close()
    for line in content.splitlines():
        if line.startswith(b'data: {"error"'):
            print(f"stream {index}: {content.count(b'data: ')} events for {body['max_tokens']} tokens; {line.decode()}")
            return str(json.loads(line[6:])["error"]["code"])
    return "complete" if b'"finish_reason":"length"' in content else "truncated"


def reproduce_bug(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(4, ["--block-size", "1024", "--token-rate", "800", "--abandon-timeout", "3s"])
    with ThreadPoolExecutor(STREAM_COUNT) as executor:
        results = executor.map(read_stream, [cluster.gateways[0].port] * STREAM_COUNT, range(STREAM_COUNT))
        time.sleep(8)
        if not arguments.control:
            cluster.nodes["node-0"].kill_process()
        outcomes = Counter(results)
    return "" if outcomes["complete"] == STREAM_COUNT else str(dict(outcomes))


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), reproduce_bug)
