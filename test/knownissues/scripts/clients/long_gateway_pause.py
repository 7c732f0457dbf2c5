"""After a gateway's long pause, a chat completion without a stream must get its result, or an unbilled 503.

--abandon-timeout is 5 s, and the pause 13 s. --control pauses for 3 s.
"""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, request_json, run_reproduction


def reproduce(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, "--block-size", "1024", "--abandon-timeout", "5s") as cluster, ThreadPoolExecutor(1) as executor:
        body = {"model": "fake", "max_tokens": 200, "messages": [{"role": "user", "content": "data" * 1000}]}
        request = executor.submit(request_json, cluster.get_url(), "POST", "/v1/chat/completions", body)
        for delay, number in ((2, signal.SIGSTOP), (3 if is_control else 13, signal.SIGCONT)):
            time.sleep(delay)
            os.kill(cluster.members["gateways"][0]["pid"], number)
        status, result = request.result()
        time.sleep(1)
        usage = subprocess.run([binary, "usage", "--json", cluster.directory], check=False, capture_output=True, text=True).stdout
    bills = [(record["outcome"], record["input_tokens"], record["output_tokens"]) for record in map(json.loads, usage.splitlines())]
    return f"the request got only {status} {result['error']['code']}; its bills are {bills}" if status != 200 and (bills or status != 503) else None


if __name__ == "__main__":
    run_reproduction(reproduce)
