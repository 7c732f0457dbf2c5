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


class GuestClock:
    """Like the built-in functions that they replace, its bound methods get no further self as a class's attributes."""

    def __init__(self, path: str) -> None:
        with open(path, "rb") as file:
            self.timeline = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)

    def read_seconds(self) -> float:
        now = read_host_nanoseconds()
        index = INDEX.unpack_from(self.timeline)[0]
        while (segment := SEGMENT.unpack_from(self.timeline, INDEX.size + index * SEGMENT.size))[0] > now:
            index -= 1
        start, guest_start, speed, end = segment
        end = min(now, end)
        return float(guest_start + ((end - start) * speed + now - end) // FULL_SPEED) / 1e9

    def sleep_seconds(self, seconds: float) -> None:
        deadline = self.read_seconds() + seconds
        sleep_on_host_clock(seconds)
        while (remaining := deadline - self.read_seconds()) > 0:
            sleep_on_host_clock(max(remaining, 0.001))


def receive_on_guest_clock(connection: socket.socket, *arguments: Any, **keywords: Any) -> int:
    deadline = time.monotonic() + (connection.gettimeout() or 0)
    try:
        return receive_on_host_clock(connection, *arguments, **keywords)
    except TimeoutError:
        poller = select.poll()
        poller.register(connection, select.POLLIN)
        while (remaining := deadline - time.monotonic()) > 0:
            if poller.poll(remaining * 1000):
                return receive_on_host_clock(connection, *arguments, **keywords)
        raise


if clock_path := os.environ.get("GUEST_CLOCK_FILE"):
    clock = GuestClock(clock_path)
    time.monotonic = clock.read_seconds
    time.sleep = clock.sleep_seconds  # type: ignore[assignment]
    socket.socket.recv_into = receive_on_guest_clock  # type: ignore[method-assign, assignment]
