"""Measures how much slower the machine is than when the tests' costs were recorded."""

import time
from collections import deque
from dataclasses import dataclass
from pathlib import Path
from statistics import median

MIN_STEAL_INTERVAL_S = 5
STEAL_INTERVAL_COUNT = 6
TASK_COUNT = 21
MIN_EXPECTED_CPU_TIME_S = 1  # The ratio of a shorter task mostly reflects pytest's start.


@dataclass(frozen=True)
class CpuTicks:
    busy: int
    stolen: int


def read_cpu_ticks() -> CpuTicks:
    fields = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    user, nice, system, _, _, interrupt, soft_interrupt, stolen = map(int, fields)
    return CpuTicks(user + nice + system + interrupt + soft_interrupt, stolen)


class SlowdownMeter:
    """Multiplies two factors: the hypervisor's steal time, which a process's CPU time excludes, and
    the CPU time of finished tasks, which shows slower processors and contended caches."""

    def __init__(self) -> None:
        self._sample_time = time.monotonic()
        self._ticks = read_cpu_ticks()
        self._steal_factors = deque([1.0], maxlen=STEAL_INTERVAL_COUNT)
        self._cpu_time_factors = deque([1.0], maxlen=TASK_COUNT)

    def add_task(self, cpu_time_s: float, expected_cpu_time_s: float) -> None:
        if expected_cpu_time_s >= MIN_EXPECTED_CPU_TIME_S:
            self._cpu_time_factors.append(cpu_time_s / expected_cpu_time_s)

    def measure_slowdown(self) -> float:
        """Returns at least 1."""
        if time.monotonic() - self._sample_time >= MIN_STEAL_INTERVAL_S:
            ticks = read_cpu_ticks()
            busy_ticks = max(ticks.busy - self._ticks.busy, 1)
            self._steal_factors.append(1 + (ticks.stolen - self._ticks.stolen) / busy_ticks)
            self._sample_time, self._ticks = time.monotonic(), ticks
        return max(self._steal_factors) * max(1, median(self._cpu_time_factors))
