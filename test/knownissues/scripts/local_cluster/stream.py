"""Records the event streams of the session API."""

import asyncio
import contextlib
import http.client
import io
import json
import threading
import time
from collections import Counter
from collections.abc import AsyncIterator, Sequence

from .client import Json

# One thread reads all streams. Hundreds of threads would contend for the interpreter's lock, which
# delays the scenario by minutes and adds pauses that the cluster did not cause.
_event_loop = asyncio.new_event_loop()
threading.Thread(target=_event_loop.run_forever, daemon=True).start()


async def read_body(reader: asyncio.StreamReader, content_length: str | None) -> AsyncIterator[bytes]:
    """Yield the parts of a body. Without content_length, it has chunked transfer coding."""
    if content_length is not None:
        yield await reader.readexactly(int(content_length))
        return
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]


class Stream:
    """Reads one event stream in the background. outcome is empty until the stream has ended."""

    def __init__(self, session_id: str, port: int, method: str, path: str, body: Json | None = None, key: str = "") -> None:
        self.session_id = session_id
        self.http_status = 0
        self.outcome = ""
        self.last_event_id = 0
        self.events: list[bytes] = []
        self.started_at = time.monotonic()
        self.first_token_at = 0.0
        self.last_token_at = 0.0
        self.ended_at = 0.0
        self._longest_pause = 0.0
        self._request = asyncio.run_coroutine_threadsafe(self._run_request(port, method, path, body, key), _event_loop)

    def get_current_pause(self) -> float:
        return time.monotonic() - self.last_token_at if self.events and not self.outcome else 0.0

    def get_longest_pause(self) -> float:
        """Return the longest time after a token without a further event, including a pause that has not ended."""
        return max(self._longest_pause, self.get_current_pause())

    def reset_longest_pause(self) -> None:
        self._longest_pause = 0.0

    def wait_for_outcome(self, timeout: float = 30) -> str:
        self._request.result(timeout)
        return self.outcome

    async def _run_request(self, port: int, method: str, path: str, body: Json | None, key: str) -> None:
        content = json.dumps(body) if body else ""
        authorization = f"Authorization: Bearer {key}\r\n" if key else ""
        request = f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\n{authorization}Content-Length: {len(content)}\r\n\r\n{content}"
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(writer):
                writer.write(request.encode())
                outcome = await self._read_response(reader)
        except (OSError, EOFError) as error:
            outcome = f"connection error: {type(error).__name__}"
        except (ValueError, KeyError) as error:
            outcome = f"malformed response: {error!r}"
        self.ended_at = time.monotonic()
        self._longest_pause = self.get_longest_pause()
        self.outcome = outcome

    async def _read_response(self, reader: asyncio.StreamReader) -> str:
        head = io.BytesIO(await reader.readuntil(b"\r\n\r\n"))
        self.http_status = int(head.readline().split()[1])
        body = read_body(reader, http.client.parse_headers(head).get("Content-Length"))
        if self.http_status != 200:
            text = b"".join([chunk async for chunk in body])
            return f"{self.http_status} {json.loads(text)['error']['code'] if text else ''}"
        pending = b""
        async for chunk in body:
            *events, pending = (pending + chunk).replace(b": keep-alive\n", b"").split(b"\n\n")
            now = time.monotonic()
            for event in map(bytes.lstrip, events):
                if event.startswith(b"id: "):
                    id_line, type_line, data_line = event.split(b"\n", 2)
                    event_id = int(id_line[4:])
                    if self.last_event_id and event_id != self.last_event_id + 1:
                        return f"event ID {event_id} after {self.last_event_id}"
                    self.last_event_id = event_id
                    if type_line == b"event: done":
                        return "done " + str(json.loads(data_line[6:])["finish_reason"])
                    if self.events:
                        self._longest_pause = max(self._longest_pause, now - self.last_token_at)
                    self.first_token_at = self.first_token_at or now
                    self.last_token_at = now
                    self.events.append(data_line[6:])
                elif b"event: error" in event:
                    return "error " + str(json.loads(event.split(b"data: ", 1)[1])["error"]["code"])
        return "end of stream without done or error"


def summarize_streams(streams: Sequence[Stream]) -> str:
    outcomes = Counter(stream.outcome or "open" for stream in streams)
    pauses = [stream.get_longest_pause() for stream in streams]
    return f"{dict(outcomes)}; longest pause {max(pauses, default=0):.2f} s; {sum(pause > 3 for pause in pauses)} paused over 3 s"


def build_prompt(label: str, token_count: int) -> str:
    """Return a prompt of token_count fake tokens that shares no block with that of another label."""
    return (label + " ").ljust(4 * token_count, "x")
