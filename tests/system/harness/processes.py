"""Identifies a test's processes by an environment variable that they all inherit.

Daemons leave their parent's session and process tree, and other tests run the same executable, so
neither ancestry nor a name identifies them.
"""

import contextlib
import functools
from pathlib import Path

import psutil

from harness.waiting import wait_until

MARKER_VARIABLE = "SYSTEM_TEST_MARKER"


def find_processes(marker_prefix: str) -> list[psutil.Process]:
    """Returns the live processes whose marker starts with `marker_prefix`."""
    pattern = f"{MARKER_VARIABLE}={marker_prefix}".encode()
    processes = []
    for pid in psutil.pids():
        with contextlib.suppress(OSError, psutil.Error):
            if pattern in Path(f"/proc/{pid}/environ").read_bytes():
                processes.append(psutil.Process(pid))
    return processes


def read_variable(process: psutil.Process, name: str) -> str:
    """Waits for a value, because the environment of a process is empty during execve."""
    return wait_until(lambda: process.environ().get(name), f"process {process.pid} has {name}")


def wait_for_idle_threads(process: psutil.Process) -> None:
    """Returns once each thread has blocked, so a resumed daemon has answered its heartbeats."""
    with contextlib.suppress(psutil.NoSuchProcess):
        for thread in process.threads():
            wait_until(
                functools.partial(is_thread_idle, thread.id), f"thread {thread.id} has blocked"
            )


def is_thread_idle(thread_id: int) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(thread_id).status() in (psutil.STATUS_SLEEPING, psutil.STATUS_ZOMBIE)
    return True


def kill_processes(marker_prefix: str) -> list[str]:
    """Kills the marked processes and returns a description of each."""
    descriptions = {}
    while processes := find_processes(marker_prefix):
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                descriptions[process.pid] = f"{process.pid} {process.status()} {process.cmdline()}"
                process.kill()
    return list(descriptions.values())
