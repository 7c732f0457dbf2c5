"""The connections to vLLM's processes: a scheduler and its workers for each data-parallel rank."""

import asyncio
import os
import socket
import struct
import uuid
from dataclasses import dataclass

import psutil

from .layout import Group, Write
from .messages import Connection, Message


@dataclass(eq=False)
class Rank:
    index: int
    connection: Connection
    # The first messages of the scheduler and of one worker.
    scheduler: Message
    worker: Message
    sequence_count: int = 0
    # The sum of the open sequences' lengths at their start.
    token_count: int = 0

    def list_groups(self) -> list[Group]:
        return [Group(*fields) for fields in self.worker["groups"]]

    def get_staging_offset(self, write: Write) -> int:
        size: int = self.worker["object_sizes"][write.group_index]
        start: int = self.worker["staging_offsets"][write.group_index]
        return start + write.slot_index * size

    def free_slots(self, write: Write) -> None:
        self.connection.send_message("free", write=write)


class RankListener:
    def __init__(self) -> None:
        # An abstract socket leaves no file after a crash.
        self.socket_name = f"tandem-vllm-{uuid.uuid4()}"
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.bind(f"\0{self.socket_name}")
        self._socket.listen(socket.SOMAXCONN)
        self._socket.setblocking(False)
        self._connections: list[Connection] = []
        self._processes: list[psutil.Process] = []

    async def accept_ranks(self, rank_count: int, worker_count: int) -> list[Rank]:
        """worker_count includes the workers of all ranks."""
        messages: dict[tuple[str, int], tuple[Connection, Message]] = {}
        with self._socket:
            while len(self._connections) < rank_count + worker_count:
                peer, _ = await asyncio.get_running_loop().sock_accept(self._socket)
                credentials = peer.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, struct.calcsize("iII"))
                _, user_id, _ = struct.unpack("iII", credentials)
                if user_id != os.geteuid():
                    peer.close()
                    continue
                connection = Connection(*await asyncio.open_unix_connection(sock=peer))
                message = await connection.receive_message()
                messages[message["type"], message["rank"]] = connection, message
                self._connections.append(connection)
                self._processes.append(psutil.Process(message["pid"]))
        return [Rank(index, *messages["scheduler", index], messages["worker", index][1]) for index in range(rank_count)]

    def check_processes(self) -> None:
        """Raise an exception if one is exiting. Its sockets close only after its memory is freed, which takes long."""
        for process in self._processes:
            if process.memory_info().vms == 0:
                raise ChildProcessError(f"vLLM's process {process.pid} has exited")
