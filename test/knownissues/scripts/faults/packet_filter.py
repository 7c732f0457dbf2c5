"""Drops packets with nft. Use it only in a network namespace of its own."""

import subprocess

from local_cluster import SetupError


def require_own_namespace() -> None:
    if subprocess.run(["ip", "route"], capture_output=True, check=True).stdout:
        raise SetupError("run this script with 'unshare --net'")


def drop_packets(matches: list[str], hook: str = "input") -> None:
    """Drop the packets that satisfy any of matches, instead of those of the previous call."""
    require_own_namespace()
    rules = "".join(f"{match} drop\n" for match in matches)
    ruleset = f"table inet tandem\ndelete table inet tandem\ntable inet tandem {{\nchain faults {{\ntype filter hook {hook} priority 0\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)
