"""Runs commands on disjoint sets of CPUs, the longest first, and measures them."""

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

from cost_table import Cost
from slowdown import SlowdownMeter

PR_SET_CHILD_SUBREAPER = 36
RESULT_FORMAT = struct.Struct("idd")
# A task gets at least twice its average load, because its processes run in bursts.
CPU_COUNTS_BY_MAX_LOAD = {0.3: 1, 1.0: 2, 2.0: 4}
MAX_CPU_COUNT = 8


@dataclass(eq=False)
class Task:
    name: str
    command: Sequence[object]
    environment: Mapping[str, str]
    log_path: Path
    min_cpu_count: int
    cost: Cost

    def get_cpu_count(self, slowdown: float) -> int:
        load = self.cost.load * slowdown
        counts = (count for max_load, count in CPU_COUNTS_BY_MAX_LOAD.items() if load <= max_load)
        return max(self.min_cpu_count, next(counts, MAX_CPU_COUNT))


@dataclass
class Result:
    task: Task
    cpu_count: int
    slowdown: float  # at the task's end
    exit_status: int
    duration_s: float
    cpu_time_s: float


@dataclass
class RunningTask:
    task: Task
    pid: int
    cpus: list[int]
    expected_end_time: float


def supervise_task(task: Task, cpus: Sequence[int], slowdown: float) -> bytes:
    """Adopts the task's orphans, so that the CPU time includes detached daemons."""
    os.sched_setaffinity(0, cpus)
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    start_time = time.monotonic()
    with task.log_path.open("w") as log_file:
        process = subprocess.Popen(
            list(map(str, task.command)),
            env={**task.environment, "TEST_SLOWDOWN": str(slowdown)},
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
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
        self._meter = SlowdownMeter()
        # steal_cpu_time.py sets it, because the kernel reports that tool's bursts as no steal time.
        self._emulated_slowdown = float(os.getenv("EMULATED_SLOWDOWN", "1"))
        self._slowdown = self._emulated_slowdown

    def run_tasks(self, tasks: Sequence[Task]) -> Iterator[Result]:
        pending = sorted(tasks, key=lambda task: -task.cost.duration_s)
        while pending or self._running_by_descriptor:
            while pending and self._get_cpu_count(pending[0]) <= len(self._free_cpus):
                self._start_task(pending.pop(0))
            if pending:
                self._backfill(pending)
            for descriptor in select.select(list(self._running_by_descriptor), [], [])[0]:
                yield self._finish_task(descriptor)

    def _get_cpu_count(self, task: Task) -> int:
        return min(task.get_cpu_count(self._slowdown), self._cpu_count)

    def _backfill(self, pending: list[Task]) -> None:
        """Starts the tasks that should end before pending[0] has its CPUs."""
        free_count = len(self._free_cpus)
        running_tasks = self._running_by_descriptor.values()
        for running in sorted(running_tasks, key=lambda running: running.expected_end_time):
            free_count += len(running.cpus)
            if free_count >= self._get_cpu_count(pending[0]):
                break
        gap_s = running.expected_end_time - time.monotonic()
        for task in pending[1:]:
            if self._get_cpu_count(task) <= len(self._free_cpus) and task.cost.duration_s <= gap_s:
                pending.remove(task)
                self._start_task(task)

    def _start_task(self, task: Task) -> None:
        cpus = self._free_cpus[: self._get_cpu_count(task)]
        del self._free_cpus[: len(cpus)]
        read_descriptor, write_descriptor = os.pipe()
        if (pid := os.fork()) == 0:
            try:
                os.write(write_descriptor, supervise_task(task, cpus, self._slowdown))
            finally:
                os._exit(0)
        os.close(write_descriptor)
        end_time = time.monotonic() + task.cost.duration_s
        self._running_by_descriptor[read_descriptor] = RunningTask(task, pid, cpus, end_time)

    def _finish_task(self, descriptor: int) -> Result:
        running = self._running_by_descriptor.pop(descriptor)
        data = os.read(descriptor, RESULT_FORMAT.size)
        os.close(descriptor)
        os.waitpid(running.pid, 0)
        if not data:
            raise RuntimeError(f"could not run {running.task.name}")
        self._free_cpus = sorted(self._free_cpus + running.cpus)
        exit_status, duration_s, cpu_time_s = RESULT_FORMAT.unpack(data)
        self._meter.add_task(cpu_time_s, running.task.cost.duration_s * running.task.cost.load)
        self._slowdown = self._emulated_slowdown * self._meter.measure_slowdown()
        cpu_count = len(running.cpus)
        return Result(running.task, cpu_count, self._slowdown, exit_status, duration_s, cpu_time_s)
