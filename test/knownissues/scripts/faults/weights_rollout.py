"""A rollout of new weights ends running turns.

Six nodes are drained in turn, and restarted with another fingerprint and the same vocabulary.
--variant drain: the turns outlast --drain-timeout. --variant crash: one of the last two old nodes
crashes. --variant slots: no fault and a long --drain-timeout, but the engine declares max_sequences,
as llama.cpp's does. Expected: no stream ends or pauses over 3 s; a drain may wait for its turns.
The control restarts the nodes with their former weights.
"""

import argparse
import shlex
import signal
import sys
import time
from collections import Counter
from pathlib import Path

from local_cluster import Cluster, Stream, build_prompt, create_parser, require_condition, run_scenario, summarize_streams, wait_until


def format_engine_flag(weights: str, arguments: argparse.Namespace) -> str:
    flags = [f"--weights={weights}", f"--max-sequences={arguments.max_streams if arguments.variant == 'slots' else 0}"]
    return "--engine-command=" + shlex.join([sys.executable, str(Path(__file__).resolve().with_name("crashing_engine.py")), *flags])


def check_rollout(cluster: Cluster, arguments: argparse.Namespace) -> str:
    drain_timeout = "2h" if arguments.variant == "slots" else "8s"
    cluster.start_members(6, [format_engine_flag("v1", arguments), f"--drain-timeout={drain_timeout}", f"--max-streams={arguments.max_streams}"])
    idle = [cluster.create_session(f"idle{index}", build_prompt(f"idle{index}", 200), 4, "tiny") for index in range(12)]
    require_condition(lambda: all(stream.outcome == "done length" for stream in idle), 10, "the short turns have ended")
    streams = []
    for index in range(48):
        streams.append(cluster.create_session(f"s{index}", build_prompt(f"s{index}", 200), 100000, "tiny"))
        require_condition(lambda: streams[-1].events, 10, "the stream delivers tokens")
    for index, node in enumerate(list(cluster.nodes.values())[: 4 if arguments.variant == "slots" else 6]):
        node.send_signal(signal.SIGKILL if arguments.variant == "crash" and index == 4 else signal.SIGTERM)
        if not wait_until(node.has_exited, 20):
            print(f"{node.name} keeps serving its turns")
            break
        exit_code = node.process.returncode
        node.start_process(format_engine_flag("v1" if arguments.control else "v2", arguments))
        time.sleep(2)
        token_count = sum(len(stream.events) for stream in streams)
        time.sleep(2)
        token_rate = (sum(len(stream.events) for stream in streams) - token_count) / 2 / len(streams)
        print(f"{node.name} exited with {exit_code}; {token_rate:.0f} tokens/s for each stream; {summarize_streams(streams)}")
    wait_until(lambda: all(stream.get_current_pause() < 1 for stream in streams), 30)
    body = {"after": 5, "input": "Next", "max_tokens": 4}
    turns = [Stream(stream.session_id, cluster.gateways[0].port, "POST", f"/v1/sessions/{stream.session_id}/turns", body) for stream in idle]
    wait_until(lambda: all(turn.outcome for turn in turns), 15)
    print("next turns of the idle sessions:", dict(Counter(turn.outcome for turn in turns)))
    return summarize_streams(streams) if any(stream.outcome or stream.get_longest_pause() > 3 for stream in streams) else ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--variant", choices=["drain", "crash", "slots"], default="crash")
    parser.add_argument("--max-streams", type=int, default=12)
    run_scenario(parser, check_rollout)
