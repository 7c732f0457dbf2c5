"""After one node's crash, a steady slow reader of a chat stream must get its last tokens, not session_deleted.

The time is scaled by 20: --abandon-timeout is 3 s, and the clients read 10 KB/s. --control omits the crash.
"""

import http.client
import json
import socket
import time
import urllib.parse
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, SetupError, run_reproduction

STREAM_COUNT = 80


def read_stream(url: str, index: int) -> str:
    """Reads one chat stream at 10 KB/s at most, and returns "complete" or its error code."""
    time.sleep(index * 0.01)
    address = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(address.netloc)
    connection.sock = socket.socket()
    connection.sock.settimeout(60)
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
    connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    connection.sock.connect((address.hostname, address.port))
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


def reproduce(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, "--block-size", "1024", "--token-rate", "800", "--abandon-timeout", "3s") as cluster, ThreadPoolExecutor(STREAM_COUNT) as executor:
        results = executor.map(read_stream, [cluster.get_url()] * STREAM_COUNT, range(STREAM_COUNT))
        time.sleep(8)
        if not is_control:
            cluster.kill_member("node-0")
        outcomes = Counter(results)
    return None if outcomes["complete"] == STREAM_COUNT else str(dict(outcomes))


if __name__ == "__main__":
    run_reproduction(reproduce)
