"""The harness of all scripts. It needs the directory scripts/ in PYTHONPATH."""

from .client import Json, fetch_response, open_request, post_json, send_request
from .cluster import Cluster, Member, allocate_port
from .scenario import create_parser, run_scenario
from .stream import Stream, build_prompt, summarize_streams
from .waiting import SetupError, require_condition, wait_until

__all__ = [
    "Cluster", "Json", "Member", "SetupError", "Stream", "allocate_port", "build_prompt", "create_parser", "fetch_response",
    "open_request", "post_json", "require_condition", "run_scenario", "send_request", "summarize_streams", "wait_until",
]
