#!/usr/bin/python3
"""Runs a command while its CPUs are unavailable in random bursts, as under a busy hypervisor.

One SCHED_FIFO process per CPU of the affinity mask takes the time, so this needs CAP_SYS_NICE.
Those processes exit with this one. EMULATED_SLOWDOWN tells run_tests.py how many CPUs to assign.
"""

import argparse
import os
import random
import subprocess
import sys
import time

BURST_RANGE_S = (0.001, 0.030)
LONG_BURST_S = 0.2
LONG_BURST_PROBABILITY = 0.005
MAX_FRACTION = 0.9


def run_bursts(cpu: int, fraction: float, parent_pid: int) -> None:
    os.sched_setaffinity(0, [cpu])
    generator = random.Random()
    mean_burst_s = sum(BURST_RANGE_S) / 2
    mean_burst_s += LONG_BURST_PROBABILITY * (LONG_BURST_S - mean_burst_s)
    mean_gap_s = mean_burst_s * (1 - fraction) / fraction
    while os.getppid() == parent_pid:
        time.sleep(generator.uniform(0, 2 * mean_gap_s))
        is_long = generator.random() < LONG_BURST_PROBABILITY
        burst_s = LONG_BURST_S if is_long else generator.uniform(*BURST_RANGE_S)
        end_time = time.monotonic() + burst_s
        while time.monotonic() < end_time:
            pass


def start_burst_process(cpu: int, fraction: float) -> None:
    parent_pid = os.getpid()
    if (pid := os.fork()) == 0:
        try:
            run_bursts(cpu, fraction, parent_pid)
        finally:
            os._exit(0)
    os.sched_setscheduler(pid, os.SCHED_FIFO, os.sched_param(1))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fraction", type=float, default=0.6, help="of each CPU; default 0.6")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    if not arguments.command:
        parser.error("a command is required")
    if not 0 < arguments.fraction <= MAX_FRACTION:
        parser.error(f"--fraction must be above 0 and at most {MAX_FRACTION}")
    try:
        for cpu in os.sched_getaffinity(0):
            start_burst_process(cpu, arguments.fraction)
    except PermissionError:
        sys.exit("SCHED_FIFO needs CAP_SYS_NICE")
    slowdown = str(1 / (1 - arguments.fraction))
    return subprocess.call(arguments.command, env={"EMULATED_SLOWDOWN": slowdown, **os.environ})


if __name__ == "__main__":
    sys.exit(main())
