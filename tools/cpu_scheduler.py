"""Runs commands on disjoint sets of CPUs, the longest first, and measures them."""

import contextlib
import ctypes
import os
import select
import signal
import struct
import subprocess
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
RESULT_FORMAT = struct.Struct("idd")


@dataclass(eq=False)
class Task:
    name: str
    command: Sequence[object]
    environment: Mapping[str, str]
    log_path: Path
    cpu_count: int  # 0 takes only the time that other tasks leave, on all CPUs
    expected_duration_s: float


@dataclass
class Result:
    task: Task
    exit_status: int
    duration_s: float
    cpu_time_s: float


@dataclass
class RunningTask:
    task: Task
    pid: int
    cpus: list[int]
    expected_end_time: float


def set_idle_priority() -> None:
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    # The policy applies only within the session's autogroup, if the kernel has those.
    with contextlib.suppress(OSError):
        Path("/proc/self/autogroup").write_text("19")


def supervise_task(task: Task, cpus: Sequence[int]) -> bytes:
    """Adopts the task's orphans, so that the CPU time includes detached daemons."""
    if cpus:
        os.sched_setaffinity(0, cpus)
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    start_time = time.monotonic()
    with task.log_path.open("w") as log_file:
        process = subprocess.Popen(
            list(map(str, task.command)),
            env=task.environment,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
            preexec_fn=None if cpus else set_idle_priority,  # noqa: PLW1509 (one thread)
        )
    try:
        while (reaped := os.wait())[0] != process.pid:
            pass
    except KeyboardInterrupt:
        os.killpg(process.pid, signal.SIGINT)
        raise
    times = os.times()
    return RESULT_FORMAT.pack(
        os.waitstatus_to_exitcode(reaped[1]),
        time.monotonic() - start_time,
        times.children_user + times.children_system,
    )


class CpuScheduler:
    def __init__(self, cpus: Sequence[int]) -> None:
        self._cpu_count = len(cpus)
        self._free_cpus = sorted(cpus)
        self._running_by_descriptor: dict[int, RunningTask] = {}

    def run_tasks(self, tasks: Sequence[Task]) -> Iterator[Result]:
        for task in tasks:
            task.cpu_count = min(task.cpu_count, self._cpu_count)
        pending = sorted(tasks, key=lambda task: -task.expected_duration_s)
        while pending or self._running_by_descriptor:
            while pending and pending[0].cpu_count <= len(self._free_cpus):
                self._start_task(pending.pop(0))
            if pending:
                self._backfill(pending)
            for descriptor in select.select(list(self._running_by_descriptor), [], [])[0]:
                yield self._finish_task(descriptor)

    def _backfill(self, pending: list[Task]) -> None:
        """Starts the tasks that should end before pending[0] has its CPUs."""
        free_count = len(self._free_cpus)
        running_tasks = self._running_by_descriptor.values()
        for running in sorted(running_tasks, key=lambda running: running.expected_end_time):
            free_count += len(running.cpus)
            if free_count >= pending[0].cpu_count:
                break
        gap_s = running.expected_end_time - time.monotonic()
        for task in pending[1:]:
            if task.cpu_count <= len(self._free_cpus) and task.expected_duration_s <= gap_s:
                pending.remove(task)
                self._start_task(task)

    def _start_task(self, task: Task) -> None:
        cpus = self._free_cpus[: task.cpu_count]
        del self._free_cpus[: task.cpu_count]
        read_descriptor, write_descriptor = os.pipe()
        if (pid := os.fork()) == 0:
            try:
                os.write(write_descriptor, supervise_task(task, cpus))
            finally:
                os._exit(0)
        os.close(write_descriptor)
        end_time = time.monotonic() + task.expected_duration_s
        self._running_by_descriptor[read_descriptor] = RunningTask(task, pid, cpus, end_time)

    def _finish_task(self, descriptor: int) -> Result:
        running = self._running_by_descriptor.pop(descriptor)
        data = os.read(descriptor, RESULT_FORMAT.size)
        os.close(descriptor)
        os.waitpid(running.pid, 0)
        if not data:
            raise RuntimeError(f"could not run {running.task.name}")
        self._free_cpus = sorted(self._free_cpus + running.cpus)
        return Result(running.task, *RESULT_FORMAT.unpack(data))
