"""Waits for the preconditions of a scenario."""

import time
from collections.abc import Callable


class SetupError(Exception):
    """The scenario did not reach the state that it tests."""


def wait_until(condition: Callable[[], object], timeout: float, interval: float = 0.05) -> bool:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(interval)
    return False


def require_condition(condition: Callable[[], object], timeout: float, description: str) -> None:
    if not wait_until(condition, timeout):
        raise SetupError(f"timeout of {timeout} s expired: {description}")
