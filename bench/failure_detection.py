#!/usr/bin/python3
"""Measures the daemons' idle CPU use, and the time until the last survivor knows of node failures.

Each trial is a fresh job with one rank per local node. Prints one JSON object per trial.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

SIGNALS = {"crash": signal.SIGKILL, "freeze": signal.SIGSTOP}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["idle", *SIGNALS])
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--nodes", type=int, default=272)
    parser.add_argument("--radix", type=int, default=8)
    parser.add_argument("--failed-nodes", type=int, default=1, help="counted from node 0")
    parser.add_argument("--scattered", action="store_true", help="draw the failed nodes at random")
    parser.add_argument("--idle-seconds", type=float, default=10)
    parser.add_argument("--trials", type=int, default=3)
    return parser.parse_args()


def read_cpu_time_s(pid: int) -> float:
    """Reads the scheduler's nanosecond counters: /proc/PID/stat has a resolution of 10 ms."""
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def find_root_pid(launcher_pid: int) -> int:
    """The root is the launcher's oldest child."""
    return int(Path(f"/proc/{launcher_pid}/task/{launcher_pid}/children").read_text().split()[0])


def measure_idle_cost(root_pid: int, daemon_pids: list[int], duration_s: float) -> dict[str, float]:
    pids = [root_pid, *daemon_pids]
    start_times_s = [read_cpu_time_s(pid) for pid in pids]
    time.sleep(duration_s)
    root_percentage, *percentages = [
        100 * (read_cpu_time_s(pid) - start_time_s) / duration_s
        for pid, start_time_s in zip(pids, start_times_s, strict=True)
    ]
    return {
        "median_cpu_percent": statistics.median(percentages),
        "node_0_cpu_percent": percentages[0],
        "root_cpu_percent": root_percentage,
        "maximum_cpu_percent": max(percentages),
    }


def measure_detection(
    daemon_pids: list[int], records: Iterator[list[str]], arguments: argparse.Namespace
) -> dict[str, float]:
    nodes = list(range(arguments.nodes))
    if arguments.scattered:
        random.shuffle(nodes)
    failure_time = time.monotonic()
    for node in nodes[: arguments.failed_nodes]:
        os.kill(daemon_pids[node], SIGNALS[arguments.mode])
    latencies_s: list[float] = []
    while len(latencies_s) < arguments.nodes - arguments.failed_nodes:
        _, _, timestamp, dead_rank_count = next(records)
        if int(dead_rank_count) > arguments.failed_nodes:
            raise RuntimeError(f"{dead_rank_count} dead ranks, expected {arguments.failed_nodes}")
        if int(dead_rank_count) == arguments.failed_nodes:
            latencies_s.append(float(timestamp) - failure_time)
    return {"first_survivor_s": min(latencies_s), "last_survivor_s": max(latencies_s)}


def run_trial(arguments: argparse.Namespace) -> dict[str, float]:
    command = [
        arguments.build_directory / "bin/banyan",
        "run",
        f"--local-nodes={arguments.nodes}",
        f"--radix={arguments.radix}",
        "--ppn=1",
        "--launch-timeout=10s",
        "--on-failure=continue",
        f"--time-limit={arguments.idle_seconds + 60:.0f}",
        arguments.build_directory / "tests/programs/failure_observer",
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        try:
            assert launcher.stdout is not None
            records = (line.split() for line in launcher.stdout)
            pids = dict(next(records)[1:] for _ in range(arguments.nodes))
            daemon_pids = [int(pids[str(node)]) for node in range(arguments.nodes)]
            time.sleep(random.uniform(2, 3))  # a random phase of the heartbeat round
            if arguments.mode == "idle":
                return measure_idle_cost(
                    find_root_pid(launcher.pid), daemon_pids, arguments.idle_seconds
                )
            return measure_detection(daemon_pids, records, arguments)
        finally:
            launcher.terminate()
            launcher.communicate()


def main() -> None:
    arguments = parse_arguments()
    for _ in range(arguments.trials):
        result = run_trial(arguments)
        print(json.dumps({name: round(value, 4) for name, value in result.items()}), flush=True)


if __name__ == "__main__":
    main()
