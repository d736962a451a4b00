import os
import time
from collections.abc import Callable
from typing import TypeVar

from harness.paths import IS_SANITIZER_BUILD

Value = TypeVar("Value")


def scale_timeout(timeout_s: float) -> float:
    """Extends a timeout that only detects a hang, for a sanitizer or a slow machine.

    A promised deadline is never scaled. tools/run_tests.py sets TEST_SLOWDOWN.
    """
    return timeout_s * float(os.getenv("TEST_SLOWDOWN", "1")) * (3 if IS_SANITIZER_BUILD else 1)


WAIT_TIMEOUT_S = scale_timeout(30)
EXIT_TIMEOUT_S = scale_timeout(60)


def wait_until(
    condition: Callable[[], Value | None], description: str, timeout_s: float = WAIT_TIMEOUT_S
) -> Value:
    """Polls `condition` and returns its first true value."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s: {description}"
        time.sleep(0.01)
    return value
