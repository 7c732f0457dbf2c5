"""Runs a scenario as a program. test/knownissues/main_test.go describes the exit codes."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path

from .cluster import Cluster


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=os.path.abspath, help="path of the tandem binary")
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    parser.add_argument("--log-directory", type=Path, help="copy the members' logs to this directory")
    return parser


def run_scenario(parser: argparse.ArgumentParser, scenario: Callable[[Cluster, argparse.Namespace], str]) -> None:
    """Run scenario, which returns a description of the violation or an empty string, and exit."""
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix="tandem-", dir="/dev/shm" if os.path.isdir("/dev/shm") else None))
    cluster = Cluster(arguments.binary, directory)
    try:
        violation = scenario(cluster, arguments)
        verdict, exit_code = (f"BUG: {violation}", 1) if violation else ("PASS", 0)
    except Exception as error:
        traceback.print_exc()
        verdict, exit_code = f"SETUP FAILED: {error}", 2
    finally:
        for member in cluster.list_members():
            member.process.kill()
        for member in cluster.list_members():
            member.process.wait()
        if arguments.log_directory:
            arguments.log_directory.mkdir(parents=True, exist_ok=True)
            for path in directory.glob("*.log"):
                shutil.copy(path, arguments.log_directory)
        shutil.rmtree(directory, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(exit_code)
