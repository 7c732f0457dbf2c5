"""An operator's own etcd stalls if it needs a follower whose earlier cut has filled the leader's send buffer.

The follower's old connections stay silent, as they do after a long cut, and it opens new ones after 5 s.
The other follower then stops. Needs Go, root, nft and its own network namespace. The control has no cut.

Expected (P1): etcd has a quorum, so a write takes at most 3 s.
"""

import argparse
import base64
import subprocess
import time

from frozen_external_leader import EtcdMember, run_external_etcd
from local_cluster import Cluster, SetupError, create_parser, run_scenario, send_request
from packet_filter import drop_packets


def put_value(member: EtcdMember, size: int) -> int:
    body = {"key": base64.b64encode(b"key").decode(), "value": base64.b64encode(bytes(size)).decode()}
    return send_request(member.port, "POST", "/v3/kv/put", body, timeout=1)[0]


def check_cuts(cluster: Cluster, arguments: argparse.Namespace) -> str:
    with run_external_etcd(cluster) as members:
        first, second, leader = sorted(members, key=EtcdMember.is_leader)
        lines = subprocess.run(["ss", "-Htnp", f"dport = :{leader.peer_port}"], capture_output=True, text=True, check=True).stdout.splitlines()
        ports = [line.split()[3].rsplit(":", 1)[1] for line in lines if f"pid={first.process.pid}," in line]
        if not ports:
            raise SetupError("the follower has no connection to the leader")
        cut_at = time.monotonic()
        if not arguments.control:
            drop_packets([f"tcp {direction} {port}" for port in ports for direction in ("sport", "dport")])
        time.sleep(2.5)
        for _ in range(6):
            put_value(leader, 1 << 20)
        time.sleep(max(0, cut_at + 6 - time.monotonic()))
        second.process.kill()
        stopped_at = time.monotonic()
        while put_value(leader, 1) != 200:
            if time.monotonic() - stopped_at > 60:
                return "etcd has not recovered"
            time.sleep(0.05)
        duration = time.monotonic() - stopped_at
        return f"a write took {duration:.1f} s" if duration > 3 else ""


if __name__ == "__main__":
    run_scenario(create_parser(__doc__), check_cuts)
