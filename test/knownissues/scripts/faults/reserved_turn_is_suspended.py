"""Turns without max_tokens take the memory that other turns have reserved, whose streams then end.

No member fails. Two turns reserve their max_tokens. Turns without max_tokens are then admitted until the
first 503, and outgrow the nodes. Expected: only those pause. The control gives them a max_tokens too.
"""

import argparse
import shlex
import sys
from pathlib import Path

import crashing_engine
from local_cluster import Cluster, Json, Stream, create_parser, require_condition, run_scenario, summarize_streams, wait_until

MAX_TOKENS = 30000


class LargeBlockEngine(crashing_engine.Engine):
    """Declares blocks of 4,096 bytes, so that they take more memory than the log."""

    def send_message(self, message_type: str, **fields: object) -> None:
        info = fields.get("info")
        if isinstance(info, dict):
            info.update(block_size=4096, is_exact=False)  # Only the first 64 bytes of a write are defined.
        super().send_message(message_type, **fields)


def check_reserved_turns(cluster: Cluster, arguments: argparse.Namespace) -> str:
    engine = [sys.executable, str(Path(__file__).resolve()), "--serve-engine"]
    cluster.start_members(3, ["--engine-command", shlex.join(engine), "--memory=40MiB", "--token-rate=800"])
    reserved = [cluster.create_session(f"reserved{index}", f"reserved {index}", MAX_TOKENS, "tiny") for index in range(2)]
    require_condition(lambda: all(stream.events for stream in reserved), 10, "the reserved turns deliver tokens")
    others: list[Stream] = []
    while not others or others[-1].http_status == 200:
        session_id = f"other{len(others)}"
        body: Json = {"id": session_id, "model": "tiny", "prompt": session_id}
        if arguments.control:
            body["max_tokens"] = MAX_TOKENS
        others.append(Stream(session_id, cluster.gateways[0].port, "POST", "/v1/sessions", body))
        require_condition(lambda: others[-1].http_status, 10, "the request has a status")
    wait_until(lambda: all(stream.outcome for stream in reserved), 100)
    print(f"other turns: {summarize_streams(others[:-1])}")
    print(f"reserved turns: {summarize_streams(reserved)}; tokens: {[len(stream.events) for stream in reserved]}")
    has_failed = any(stream.outcome.startswith("error") or stream.get_longest_pause() > 3 for stream in reserved)
    return summarize_streams(reserved) if has_failed else ""


if __name__ == "__main__":
    if sys.argv[1:] == ["--serve-engine"]:
        settings = argparse.Namespace(weights="v1", load_seconds=0, import_seconds=0, max_sequences=0, prefill_rate=1e6, crash_phase="prefill")
        LargeBlockEngine(settings).serve_node()
    run_scenario(create_parser(__doc__), check_reserved_turns)
