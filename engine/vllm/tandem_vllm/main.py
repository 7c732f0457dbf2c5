"""The command tandem-vllm."""

import asyncio
import os
import socket
import subprocess
import sys
from importlib.metadata import version

from . import VLLM_VERSION
from .messages import SOCKET_DESCRIPTOR

DEFAULT_ENVIRONMENT = {
    "VLLM_NO_USAGE_STATS": "1",
    # All ranks are on this machine. Without these, vLLM listens on its external address.
    "VLLM_HOST_IP": "127.0.0.1",
    "GLOO_SOCKET_IFNAME": "lo",
    # Linux closes a crashed process's socket only after freeing its memory, which huge pages shorten.
    "THP_MEM_ALLOC_ENABLE": "1",
    # This is the default of vllm serve too.
    "VLLM_WORKER_MULTIPROC_METHOD": "spawn",
}


def check_vllm_version(installed_version: str) -> None:
    if installed_version.partition("+")[0] != VLLM_VERSION:
        raise SystemExit(
            f"vLLM {installed_version} is installed, but tandem-vllm uses the scheduler internals of {VLLM_VERSION}; "
            f"run: pip install vllm=={VLLM_VERSION}"
        )


def start_watchdog() -> int:
    """Return a descriptor whose closing ends this process group.

    The node ends the group only while it runs itself, and not all of vLLM's processes notice a crash.
    """
    reader, writer = os.pipe()
    subprocess.Popen(["/bin/sh", "-c", "read line; kill -TERM 0"], stdin=reader)
    os.close(reader)
    return writer


def main() -> None:
    check_vllm_version(version("vllm"))
    os.environ.update(DEFAULT_ENVIRONMENT | dict(os.environ))
    # vLLM reads the environment when it is imported, and another version may lack the imported modules.
    from .server import serve_node
    from .settings import parse_arguments

    arguments = parse_arguments(sys.argv[1:])
    try:
        node = socket.socket(fileno=SOCKET_DESCRIPTOR)
    except OSError:
        raise SystemExit('tandem-vllm is an engine process: pass it to "tandem node" as --engine-command') from None
    # A child that kept either descriptor would hide this process's exit.
    node.set_inheritable(False)
    watchdog = start_watchdog()
    os.register_at_fork(after_in_child=lambda: [os.dup2(0, descriptor) for descriptor in (SOCKET_DESCRIPTOR, watchdog)])
    asyncio.run(serve_node(node, arguments))
