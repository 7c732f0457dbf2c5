"""One session's input crashes each engine process that runs it, beside other sessions' streams.

Expected: only the session with that input fails. Every other stream continues. The control sends
a harmless input of the same length.

By default the input crashes the tokenizer, and is sent once a second, as Retry-After asks.
With "--requests 1 --load-seconds 12", one request ends all streams; also with "--crash-phase decode".
"""

import argparse
import shlex
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import Cluster, build_prompt, create_parser, require_condition, run_scenario, summarize_streams, wait_until


def check_other_sessions(cluster: Cluster, arguments: argparse.Namespace) -> str:
    engine = [sys.executable, str(Path(__file__).resolve().with_name("crashing_engine.py")), f"--load-seconds={arguments.load_seconds}",
              f"--import-seconds={arguments.import_seconds}", f"--crash-phase={arguments.crash_phase}"]
    cluster.start_members(arguments.nodes, ["--engine-command", shlex.join(engine)])
    streams = [cluster.create_session(f"s{index}", build_prompt(f"s{index}", 200), 100000, "tiny") for index in range(arguments.sessions)]
    require_condition(lambda: all(len(stream.events) > 60 for stream in streams), 20, "all streams deliver tokens")
    triggers = []
    for index in range(arguments.requests):
        label = "FINE" if arguments.control else "BOOM"
        prompt = build_prompt(f"{label} {index}" if arguments.vary_input else label, 100)
        triggers.append(cluster.create_session(f"trigger{index}", prompt, 200, "tiny"))
        time.sleep(arguments.request_interval)
    wait_until(lambda: all(trigger.outcome for trigger in triggers), 30)
    time.sleep(arguments.load_seconds + 5)
    crash_count = sum(entry.get("msg") == "handing all sessions over" for node in cluster.nodes.values() for entry in node.read_log())
    print(f"requests with the input: {dict(Counter(trigger.outcome for trigger in triggers))}; engine failures: {crash_count}")
    print(f"other sessions: {summarize_streams(streams)}")
    with ThreadPoolExecutor(len(streams)) as executor:
        statuses = list(executor.map(cluster.get_status, [stream.session_id for stream in streams]))
    print("their states:", dict(Counter((status.get("failure") or status.get("error") or {}).get("code") or status["state"] for status in statuses)))
    return summarize_streams(streams) if any(stream.outcome or stream.get_longest_pause() > 3 for stream in streams) else ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--sessions", type=int, default=80)
    parser.add_argument("--requests", type=int, default=20, help="number of requests with the input")
    parser.add_argument("--request-interval", type=float, default=1, help="seconds between these requests")
    parser.add_argument("--load-seconds", type=float, default=2.5, help="time that an engine process needs to load its model")
    parser.add_argument("--import-seconds", type=float, default=0.5, help="time to import one context's blocks")
    parser.add_argument("--crash-phase", choices=["render", "prefill", "decode"], default="render")
    parser.add_argument("--vary-input", action="store_true", help="give each request another input with that effect")
    run_scenario(parser, check_other_sessions)
