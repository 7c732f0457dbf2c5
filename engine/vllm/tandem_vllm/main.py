"""The command tandem-vllm."""

import os
import sys
import traceback
from importlib.metadata import version

from . import VLLM_VERSION
from .node import Node

DEFAULT_ENVIRONMENT = {
    "VLLM_NO_USAGE_STATS": "1",
    # All ranks are on this machine. Without these, vLLM listens on its external address.
    "VLLM_HOST_IP": "127.0.0.1",
    "GLOO_SOCKET_IFNAME": "lo",
    # Linux closes a crashed process's socket only after freeing its memory, which huge pages shorten.
    "THP_MEM_ALLOC_ENABLE": "1",
}
REQUIRED_ENVIRONMENT = {
    # A forked worker would keep the node's socket open.
    "VLLM_WORKER_MULTIPROC_METHOD": "spawn",
}


def check_vllm_version(installed_version: str) -> None:
    if installed_version.partition("+")[0] != VLLM_VERSION:
        raise SystemExit(
            f"vLLM {installed_version} is installed, but tandem-vllm uses the scheduler internals of {VLLM_VERSION}; "
            f"run: pip install vllm=={VLLM_VERSION}"
        )


def main() -> None:
    check_vllm_version(version("vllm"))
    os.environ.update(DEFAULT_ENVIRONMENT | dict(os.environ) | REQUIRED_ENVIRONMENT)
    # vLLM reads the environment when it is imported, and another version may lack the imported modules.
    from .server import serve_node
    from .settings import parse_arguments

    arguments = parse_arguments(sys.argv[1:])
    try:
        node = Node()
    except OSError:
        raise SystemExit('tandem-vllm is an engine process: pass it to "tandem node" as --engine-command') from None
    try:
        serve_node(node, arguments)
    except Exception:
        traceback.print_exc()
        # A normal exit would wait for other threads, while the heartbeats delay the failover.
        os._exit(1)
