"""Puts time.monotonic, time.sleep and the read timeouts of sockets on the clock of ../timeline.go."""

import mmap
import os
import select
import socket
import struct
import time
from typing import Any

FULL_SPEED = 64
INDEX = struct.Struct("q")
SEGMENT = struct.Struct("4q")

read_host_nanoseconds = time.monotonic_ns
sleep_on_host_clock = time.sleep
receive_on_host_clock = socket.socket.recv_into


def read_guest_seconds() -> float:
    now = read_host_nanoseconds()
    index = INDEX.unpack_from(timeline)[0]
    while (segment := SEGMENT.unpack_from(timeline, INDEX.size + index * SEGMENT.size))[0] > now:
        index -= 1
    start, guest_start, speed, end = segment
    end = min(now, end)
    return float(guest_start + ((end - start) * speed + now - end) // FULL_SPEED) / 1e9


def sleep_on_guest_clock(seconds: float) -> None:
    deadline = read_guest_seconds() + seconds
    sleep_on_host_clock(seconds)
    while (remaining := deadline - read_guest_seconds()) > 0:
        sleep_on_host_clock(max(remaining, 0.001))


def receive_on_guest_clock(connection: socket.socket, *arguments: Any) -> int:
    deadline = read_guest_seconds() + (connection.gettimeout() or 0)
    try:
        return receive_on_host_clock(connection, *arguments)
    except TimeoutError:
        poller = select.poll()
        poller.register(connection, select.POLLIN)
        while (remaining := deadline - read_guest_seconds()) > 0:
            if poller.poll(remaining * 1000):
                return receive_on_host_clock(connection, *arguments)
        raise


if path := os.environ.get("GUEST_CLOCK_FILE"):
    with open(path, "rb") as file:
        timeline = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    time.monotonic = read_guest_seconds
    time.sleep = sleep_on_guest_clock  # type: ignore[assignment]
    socket.socket.recv_into = receive_on_guest_clock  # type: ignore[method-assign, assignment]
