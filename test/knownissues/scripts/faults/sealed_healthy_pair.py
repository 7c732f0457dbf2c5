"""After a short freeze of one node, streams must continue although etcd has failed during their swaps.

--variant quorum: the disks of two of three coordinators fail their next write (RLIMIT_FSIZE, Linux),
so the quorum ends at the failover's swap. In the control, these two are killed before the freeze.
--variant quota: etcd has the NOSPACE alarm, and only its leader's disk fails, so it keeps its
quorum. In the control, the leader is killed before the freeze.

Expected (docs/guarantees.md, 3): healthy streams continue once the node has thawed.
"""

import argparse
import resource
import signal
import socket
import struct
import time

from local_cluster import Cluster, Member, Stream, create_parser, require_condition, run_scenario, summarize_streams

ALARM_ACTIVATE = 1
ALARM_DEACTIVATE = 2


def send_alarm_request(coordinator: Member, action: int) -> None:
    """Call etcd's Maintenance.Alarm for NOSPACE, as gRPC over HTTP/2 without TLS."""
    def encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes) -> bytes:
        return len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id) + payload

    headers = {":method": "POST", ":scheme": "http", ":path": "/etcdserverpb.Maintenance/Alarm", ":authority": "localhost", "content-type": "application/grpc"}
    header_block = b"".join(bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode() for name, value in headers.items())
    message = bytes([0x08, action, 0x10, 1, 0x18, 1])
    with socket.create_connection(("127.0.0.1", coordinator.port)) as connection:
        connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(4, 0, 0, b"") + encode_frame(1, 4, 1, header_block)
                           + encode_frame(0, 1, 1, struct.pack(">BI", 0, len(message)) + message))
        time.sleep(0.5)


def check_streams(cluster: Cluster, arguments: argparse.Namespace) -> str:
    cluster.start_members(4, ["--block-size", "1024"], coordinator_count=3)
    streams = [cluster.create_session(f"s{index}", "Hello", 100000) for index in range(40)]
    require_condition(lambda: all(len(stream.events) > 60 for stream in streams), 10, "all streams deliver tokens")
    node = cluster.nodes["node-0"]
    leader, *followers = sorted(cluster.coordinators, key=lambda member: -member.read_metric("etcd_server_is_leader"))
    if arguments.variant == "quota":
        send_alarm_request(leader, ALARM_ACTIVATE)
    time.sleep(3)  # etcd writes by itself for about 4 s after its start.
    for member in followers if arguments.variant == "quorum" else [leader]:
        if arguments.control:
            member.kill_process()
            time.sleep(1)
        else:
            resource.prlimit(member.process.pid, resource.RLIMIT_FSIZE, (0, 0))
    node.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    node.send_signal(signal.SIGCONT)
    time.sleep(arguments.outage_seconds)
    summary = summarize_streams(streams)
    print(f"{sum(member.is_running() for member in cluster.coordinators)} of 3 coordinators and "
          f"{sum(member.is_running() for member in cluster.nodes.values())} of 4 nodes run; "
          f"sealed sessions: {cluster.sum_node_metric('tandem_node_sessions_sealed'):.0f}; {summary}")
    refused = cluster.create_session("refused", "Hello", 1)
    require_condition(lambda: refused.http_status == 503, 15, "the outage of etcd refuses a create")
    stopped = [stream for stream in streams if stream.outcome or stream.get_current_pause() > 3]
    for member in cluster.coordinators:
        if not member.is_running():
            member.start_process()
    if arguments.variant == "quota":
        send_alarm_request(followers[0], ALARM_DEACTIVATE)
    cluster.wait_until_ready()
    port = cluster.gateways[0].port
    resumed = [Stream(stream.session_id, port, "GET", f"/v1/sessions/{stream.session_id}/events?after={stream.last_event_id}") for stream in stopped]
    time.sleep(5)
    print(f"resumed after etcd's recovery: {summarize_streams(resumed)}; {sum(len(stream.events) > 40 for stream in resumed)} deliver tokens")
    return summary if stopped else ""


if __name__ == "__main__":
    parser = create_parser(__doc__)
    parser.add_argument("--variant", choices=["quorum", "quota"], default="quorum")
    parser.add_argument("--outage-seconds", type=float, default=20)
    run_scenario(parser, check_streams)
