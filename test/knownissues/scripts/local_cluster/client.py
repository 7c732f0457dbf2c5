"""Sends HTTP requests to members on loopback."""

import http.client
import json
from typing import Any

from .waiting import SetupError

Json = dict[str, Any]


def open_request(port: int, method: str, path: str, body: Json | None = None, timeout: float = 60, headers: dict[str, str] | None = None) -> http.client.HTTPResponse:
    """Send body as JSON, and return the response after its headers."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    connection.request(method, path, None if body is None else json.dumps(body), {"Content-Type": "application/json", "Connection": "close", **(headers or {})})
    return connection.getresponse()


def fetch_response(port: int, method: str, path: str, body: Json | None = None, timeout: float = 60, headers: dict[str, str] | None = None) -> tuple[int, Any]:
    """Return the status and the body, which is decoded if it is JSON."""
    with open_request(port, method, path, body, timeout, headers) as response:
        text = response.read().decode()
    try:
        return response.status, json.loads(text)
    except ValueError:
        return response.status, text


def send_request(port: int, method: str, path: str, body: Json | None = None, timeout: float = 10, key: str = "") -> tuple[int, Any]:
    """Like fetch_response, but return status 0 for a connection error or a timeout. key is an API key."""
    try:
        return fetch_response(port, method, path, body, timeout, {"Authorization": f"Bearer {key}"} if key else None)
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)


def post_json(port: int, path: str, body: Json, headers: dict[str, str] | None = None) -> Any:
    """Return the decoded body of a POST, and raise SetupError unless its status is 200."""
    status, result = fetch_response(port, "POST", path, body, headers=headers)
    if status != 200:
        raise SetupError(f"POST {path} has status {status}, expected 200: {result}")
    return result
