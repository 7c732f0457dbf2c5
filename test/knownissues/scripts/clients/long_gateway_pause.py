"""After a gateway's long pause, a chat completion without a stream must get its result, or an unbilled 503.

--abandon-timeout is 5 s, and the pause 13 s. --control pauses for 3 s.
"""

import argparse
import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import Cluster, create_parser, fetch_response, run_scenario


def reproduce_bug(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(4, ["--block-size", "1024", "--abandon-timeout", "5s"])
    with ThreadPoolExecutor(1) as executor:
        body = {"model": "fake", "max_tokens": 200, "messages": [{"role": "user", "content": "data" * 1000}]}
        request = executor.submit(fetch_response, cluster.gateways[0].port, "POST", "/v1/chat/completions", body)
        for delay, number in ((2, signal.SIGSTOP), (3 if arguments.control else 13, signal.SIGCONT)):
            time.sleep(delay)
            cluster.gateways[0].send_signal(number)
        status, result = request.result()
        time.sleep(1)
        usage = subprocess.run([cluster.binary, "usage", "--json", cluster.directory], check=False, capture_output=True, text=True).stdout
    bills = [(record["outcome"], record["input_tokens"], record["output_tokens"]) for record in map(json.loads, usage.splitlines())]
    return f"the request got only {status} {result['error']['code']}; its bills are {bills}" if status != 200 and (bills or status != 503) else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), reproduce_bug)
