#!/usr/bin/python3
"""Measures what jobs cost on a resident tree of local nodes. Prints one JSON object.

It counts loopback traffic, so give it a network namespace of its own:

    unshare -rn sh -c 'ip link set lo up && bench/resident_load.py --nodes 2000'

`other_cpu_percent` is the mean load of the daemons that run no rank of the two-node job. The
`member_*` figures are those of one ensemble of one-rank jobs, and the `command_*` ones those of a
command per job. `*_other_cpu_us` is what such a job costs the daemon of a drained node.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from failure_detection import read_cpu_time_s

SETTLING_TIME_S = 1
DRAINED_NODE_COUNT = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--members", type=int, default=4000, help="one-rank jobs in the queue")
    parser.add_argument("--commands", type=int, default=1000, help="of one such job each")
    parser.add_argument("--concurrency", type=int, default=100, help="of those commands")
    return parser.parse_args()


def run_command(*arguments: object) -> str:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False
    )
    if result.returncode != 0:
        raise RuntimeError(f"{command} has status {result.returncode}: {result.stderr}")
    return result.stdout


def read_loopback_counters() -> list[int]:
    """Bytes and packets."""
    lines = Path("/proc/net/dev").read_text().splitlines()
    return [int(word) for word in next(line for line in lines if "lo:" in line).split()[1:3]]


def read_loopback_megabytes() -> float:
    return read_loopback_counters()[0] / 1e6


def measure_megabytes(*command: object) -> float:
    time.sleep(SETTLING_TIME_S)
    start_megabytes = read_loopback_megabytes()
    run_command(*command)
    return read_loopback_megabytes() - start_megabytes


@contextlib.contextmanager
def measure_cpu_percent(pids: list[int], results: dict[str, float], name: str) -> Iterator[None]:
    start_time, start_cpu_times_s = time.monotonic(), [read_cpu_time_s(pid) for pid in pids]
    yield
    cpu_time_s = statistics.mean(map(read_cpu_time_s, pids)) - statistics.mean(start_cpu_times_s)
    results[name] = 100 * cpu_time_s / (time.monotonic() - start_time)


def read_machine_cpu_time_s() -> float:
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def measure_jobs(
    command: list[object], job_count: int, root_pid: int, other_pids: list[int]
) -> dict[str, float]:
    def read_counters() -> dict[str, float]:
        return {
            "mb": read_loopback_megabytes(),
            "packets": read_loopback_counters()[1],
            "machine_cpu_ms": 1e3 * read_machine_cpu_time_s(),
            "root_cpu_us": 1e6 * read_cpu_time_s(root_pid),
            "other_cpu_us": 1e6 * statistics.mean(map(read_cpu_time_s, other_pids)),
        }

    time.sleep(SETTLING_TIME_S)
    start_counters, start_time = read_counters(), time.monotonic()
    run_command(*command)
    return {"jobs_per_second": job_count / (time.monotonic() - start_time)} | {
        name: (value - start_counters[name]) / job_count for name, value in read_counters().items()
    }


def measure_tree(
    arguments: argparse.Namespace, banyan: Path, tree: list[object]
) -> dict[str, float]:
    results: dict[str, float] = {}
    run = [banyan, "run", *tree]
    all_nodes = [*run, "-n", arguments.nodes, "--ppn", 1]
    lines = run_command(*all_nodes, "sh", "-c", "echo $BANYAN_NODE_INDEX $BANYAN_DAEMON_PID")
    pids = [pid for _, pid in sorted(tuple(map(int, line.split())) for line in lines.splitlines())]
    results["job_on_all_nodes_mb"] = measure_megabytes(*all_nodes, "true")

    time.sleep(SETTLING_TIME_S)
    with measure_cpu_percent(pids, results, "idle_cpu_percent"):
        time.sleep(3)

    traffic = [arguments.build_directory.resolve() / "bin/banyan-traffic", "--cases", "barrier"]
    with measure_cpu_percent(pids[2:], results, "other_cpu_percent"):
        report = run_command(*run, "-n", 6, "--ppn", 3, *traffic, "--duration-ms", 3000)
    results["two_node_fence_ms"] = int(report.split("p50_us=")[1].split()[0]) / 1000

    root_pid = json.loads(run_command(banyan, "status", *tree, "--json"))["trees"][0]["root_pid"]
    drained_nodes = f"{arguments.nodes - DRAINED_NODE_COUNT}-{arguments.nodes - 1}"
    run_command(banyan, "nodes", "drain", *tree, "--node-indexes", drained_nodes)
    ensemble = [*run, "-n", arguments.members, "--members", arguments.members, "true"]
    # One process could not start the commands fast enough.
    repeat_count = arguments.commands // arguments.concurrency
    loop = f'for i in $(seq {repeat_count}); do "$@" || exit; done'
    loops = f"""seq {arguments.concurrency} | xargs -P 0 -I @@ sh -c '{loop}' sh "$@" """
    command_count = repeat_count * arguments.concurrency
    for prefix, command, job_count in [
        ("member", ensemble, arguments.members),
        ("command", ["sh", "-c", loops, "sh", *run, "-n", 1, "true"], command_count),
    ]:
        figures = measure_jobs(command, job_count, root_pid, pids[-DRAINED_NODE_COUNT:])
        results |= {f"{prefix}_{name}": value for name, value in figures.items()}
    return results


def main() -> None:
    arguments = parse_arguments()
    banyan = arguments.build_directory.resolve() / "bin/banyan"
    nodes = ["--local-nodes", arguments.nodes]
    results = {"cold_launch_mb": measure_megabytes(banyan, "run", *nodes, "--ppn", 1, "true")}
    with tempfile.TemporaryDirectory() as directory:
        tree: list[object] = ["--tree", Path(directory) / "tree"]
        run_command(banyan, "start", *tree, *nodes, "--ppn", 3)
        try:
            results |= measure_tree(arguments, banyan, tree)
        finally:
            run_command(banyan, "stop", *tree)
    print(json.dumps({name: round(value, 3) for name, value in results.items()}))


if __name__ == "__main__":
    main()
