#!/usr/bin/python3
"""Submits ensembles to a resident tree without a break, while nodes and roots fail.

It checks that every member ends with one successful outcome, that none runs twice at once, and that
the memory and descriptors of the tree's processes stay flat. It prints one JSON object, and exits
with status 1 after a violation. With --resume-interval it also ends the whole tree, and resumes it.
With --node-lifetime every node fails again and again, and `banyan nodes add` brings it back.

For several machines, start a tree and give it to `run`. On each machine of a node, start `host` at
the same time, with the same directory and common options. It injects that machine's faults, and at
the end sends its records to `run`, without authentication. Clocks must agree within a second.
"""

import argparse
import contextlib
import json
import os
import random
import shlex
import signal
import socket
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from soak_host import LocalHost, Process, find_marked_processes

RANKS_PER_MEMBER = 2
RETRY_COUNT = 5
COLLECTION_TIMEOUT_S = 60
COMMAND_TIMEOUT_S = 900
# Identifies the processes of the tree that this script starts.
MARKER_VARIABLE = "BANYAN_SOAK_DIRECTORY"
# $1 is the directory, and $2 the member's key. It appends a line for each 0.2 s of its life.
RANK_SCRIPT = r"""
mkdir -p "$1"; exec 3>>"$1/ranks.$BANYAN_DAEMON_PID.$HOSTNAME"
for ((step = RANDOM % 6 + 2; step > 0; --step)); do
  echo "$2 $BANYAN_RETRY_COUNT $BANYAN_RANK $$ $EPOCHREALTIME alive" >&3; sleep 0.2
done
echo "$2 $BANYAN_RETRY_COUNT $BANYAN_RANK $$ $EPOCHREALTIME done" >&3
echo "$2 $BANYAN_RETRY_COUNT $BANYAN_RANK"
"""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("directory", type=lambda text: Path(text).resolve(), help="a new one")
    common.add_argument("--duration", type=float, default=1800, help="seconds")
    common.add_argument("--fault-delay", type=float, default=300, help="seconds without faults")
    common.add_argument(
        "--fault-interval", type=float, default=20, help="of the root; 0: no faults"
    )
    common.add_argument("--node-failure-share", type=float, default=0.35, help="they stay dead")
    common.add_argument("--collector", help="the address of `run`, for `host`")
    common.add_argument("--port", type=int, default=7101, help="of the collector")
    common.add_argument("--seed", type=int, default=1)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", parents=[common])
    run.set_defaults(cut_command=None)
    run.add_argument("--banyan", type=Path, default=Path("build/bin/banyan"))
    run.add_argument("--tree", type=Path, help="a running tree, in place of --local-nodes")
    run.add_argument("--host-count", type=int, default=0, help="how many run `host`")
    run.add_argument("--local-nodes", type=int, default=16)
    run.add_argument("--members", type=int, default=24, help="per ensemble")
    run.add_argument("--submitters", type=int, default=4, help="half of them detach")
    run.add_argument(
        "--resume-interval", type=float, default=0, help="between ends of the local tree; 0: none"
    )
    run.add_argument(
        "--node-lifetime", type=float, default=0, help="of each local node; 0: no node returns"
    )
    host = commands.add_parser("host", parents=[common])
    host.set_defaults(resume_interval=0, node_lifetime=0)
    host.add_argument("--cut-command", type=shlex.split, help="disconnects this machine")
    host.add_argument("--reconnect-command", type=shlex.split)
    options = parser.parse_args()
    if options.cut_command and not options.reconnect_command:
        parser.error("--cut-command needs --reconnect-command")
    if (options.resume_interval or options.node_lifetime) and options.tree:
        parser.error("--resume-interval and --node-lifetime exclude --tree")
    if (options.command == "host" or options.host_count) and not options.collector:
        parser.error("several machines need --collector")
    return options


class TreeEndedError(Exception):
    """A command has failed because this script has ended the tree meanwhile."""


class Soak:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.directory
        self.tree_path: Path = options.tree or self.directory / "tree"
        self.host = LocalHost(options)
        self.start_time = time.monotonic()
        self.violations: list[str] = []
        self.end_times: dict[str, float] = {}  # by member
        self.random = random.Random(options.seed)
        self.resume_lock = threading.RLock()  # held while there is no tree
        self.tree_count = 0

    def run_command(self, command: str, *arguments: object) -> str:
        """Returns stdout. Any status but 0 is a violation."""
        with self.resume_lock:
            tree_count = self.tree_count
        environments = {
            "run": {"PATH": "/usr/bin:/bin", "LC_ALL": "C"},
            "start": {**os.environ, MARKER_VARIABLE: str(self.directory)},
            "nodes add": {**os.environ, MARKER_VARIABLE: str(self.directory)},
        }
        words = [self.options.banyan, *command.split(), "--tree", self.tree_path, *arguments]
        result = subprocess.run(
            [str(word) for word in words],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_S,
            check=False,
            env=environments.get(command),
        )
        if result.returncode != 0 and self.tree_count != tree_count:
            raise TreeEndedError
        if result.returncode != 0:
            message = f"{command} has status {result.returncode}: {result.stderr[-2000:]}"
            raise RuntimeError(message)
        return result.stdout

    def repeat_command(self, command: str, *arguments: object) -> str:
        """Runs the command again on the next tree if it has ended with its own."""
        while True:
            with contextlib.suppress(TreeEndedError):
                return self.run_command(command, *arguments)

    def start_tree(self, *arguments: object) -> None:
        self.run_command("start", "--local-nodes", self.options.local_nodes, "--ppn", 2, *arguments)

    def find_first_root(self) -> None:
        status = self.get_status()
        if status["root_host"] == socket.gethostname():
            self.host.first_root = Process(status["root_pid"])

    def replace_tree(self) -> str:
        kind = self.random.choice(["kill", "kill", "stop"])
        with self.resume_lock:
            self.tree_count += 1
            if kind == "stop":
                self.run_command("stop", "--keep-queue")
            # As in a power loss, no process outlives another one.
            while processes := find_marked_processes(f"{MARKER_VARIABLE}={self.directory}"):
                for number in (signal.SIGSTOP, signal.SIGKILL):
                    for process in processes:
                        process.send_signal(number)
            self.start_tree("--resume")
            self.find_first_root()
        return kind

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json"))["trees"][0]

    def run_ensemble(self, name: str, *, is_detached: bool) -> None:
        count = self.options.members
        keys = [f"{name}.{index}" for index in range(count)]
        options = ["--members", count, "-n", count * RANKS_PER_MEMBER, "--retries", RETRY_COUNT]
        options += ["--job-name", name, "--chdir", "/"]
        program = ["bash", "-c", RANK_SCRIPT, "rank", self.directory, name + ".{member}"]
        if is_detached:
            options += ["--detach", "--no-wait", "--output", "/dev/null"]
            job_ids = self.run_command("run", *options, *program).split()
            jobs = json.loads(self.repeat_command("jobs", "--json"))["jobs"]
            if [job["job_id"] for job in jobs if job["name"] == name] != job_ids:
                self.violations.append(f"the tree does not list each member of {name} once")
            self.repeat_command("wait", *job_ids)
        else:
            lines = self.run_command("run", *options, *program).splitlines()
            reported_ranks = {(line.split()[0], line.split()[2]) for line in lines}
            if len(set(lines)) != len(lines) or len(reported_ranks) != count * RANKS_PER_MEMBER:
                self.violations.append(f"output of {name} is repeated or missing")
        self.end_times |= dict.fromkeys(keys, time.monotonic() - self.start_time)

    def submit_ensembles(self, submitter_index: int) -> None:
        index = 0
        while not self.host.is_ending.is_set():
            # An attached ensemble ends with its tree, and an unconfirmed one may.
            with contextlib.suppress(TreeEndedError):
                name = f"e{submitter_index}-{index}"
                self.run_ensemble(name, is_detached=submitter_index % 2 == 1)
            index += 1

    def replace_dead_nodes(self) -> None:
        while not self.host.is_ending.wait(1):
            with self.resume_lock:
                if self.get_status()["dead_nodes"]:
                    self.run_command("nodes add", "localhost")

    def run_tasks(self) -> None:
        self.find_first_root()
        with ThreadPoolExecutor(self.options.submitters + 1) as pool:
            tasks = [pool.submit(self.submit_ensembles, i) for i in range(self.options.submitters)]
            if self.options.node_lifetime:
                tasks.append(pool.submit(self.replace_dead_nodes))
            for task in tasks:  # Only a violation ends one early.
                task.add_done_callback(lambda _: self.host.is_ending.set())
            try:
                self.host.run_until_end(self.replace_tree if self.options.resume_interval else None)
            finally:
                self.host.is_ending.set()
        self.violations += [str(task.exception()) for task in tasks if task.exception()]

    def collect_results(self) -> list[dict[str, Any]]:
        results = [self.host.get_results()]
        if not self.options.host_count:
            return results
        with socket.create_server(
            (self.options.collector, self.options.port), backlog=4096
        ) as server:
            server.settimeout(COLLECTION_TIMEOUT_S)
            with contextlib.suppress(TimeoutError):
                while len(results) <= self.options.host_count:
                    with server.accept()[0] as connection, connection.makefile("rb") as stream:
                        connection.settimeout(COLLECTION_TIMEOUT_S)
                        results.append(json.load(stream))
        if missing_count := self.options.host_count + 1 - len(results):
            self.violations.append(f"{missing_count} machines have sent no records")
        return results

    def check_resources(self, results: list[dict[str, Any]]) -> dict[str, list[float]]:
        """Returns the median of each third. The first fills the tree's history of results."""
        samples: dict[str, list[list[float]]] = defaultdict(lambda: [[], [], []])
        for result in results:
            for name, thirds in result["samples"].items():
                for all_values, values in zip(samples[name], thirds, strict=True):
                    all_values.extend(values)
        medians = {
            name: [round(statistics.median(values or [0]), 1) for values in thirds]
            for name, thirds in samples.items()
        }
        for name, values in medians.items():
            if values[2] > 1.25 * values[1] + 2:
                self.violations.append(f"{name} grows: {values}")
        return medians

    def check_ranks(self, results: list[dict[str, Any]]) -> int:
        """Compares the members with what their ranks wrote. Returns how many were retried."""
        times: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
        processes: dict[tuple[str, int, int], str] = {}
        end_counts: Counter[tuple[str, int, int]] = Counter()
        for line in (line for result in results for line in result["rank_lines"]):
            key, retry_count, rank, pid, timestamp, state = line.split()
            times[key][int(retry_count)].append(float(timestamp))
            end_counts[key, int(retry_count), int(rank)] += state == "done"
            rank_key = (key, int(retry_count), int(rank))
            if processes.setdefault(rank_key, pid) != pid:
                self.violations.append(f"attempt {retry_count} of {key} has run twice")
        for key in self.end_times:
            attempts = times[key]
            last_attempt = max(attempts, default=0)
            if any(end_counts[key, last_attempt, rank] != 1 for rank in range(RANKS_PER_MEMBER)):
                self.violations.append(f"the last attempt of {key} did not end once on each rank")
        for key, attempts in times.items():
            last_attempt = max(attempts, default=0)
            for attempt in set(attempts) - {last_attempt}:
                next_start = min(min(attempts[later]) for later in attempts if later > attempt)
                if max(attempts[attempt]) > next_start:
                    self.violations.append(f"attempt {attempt} of {key} overlaps a later one")
        return sum(max(times[key], default=0) > 0 for key in self.end_times)

    def get_hourly_rate(self, start_s: float, end_s: float) -> int | None:
        count = sum(start_s <= end_time < end_s for end_time in self.end_times.values())
        return round(count * 3600 / (end_s - start_s)) if end_s > start_s else None

    def run_soak(self) -> dict[str, Any]:
        options = self.options
        self.directory.mkdir(parents=True)
        if not options.tree:
            self.start_tree()
        dead_node_count = None
        try:
            self.run_tasks()
            dead_node_count = len(self.get_status()["dead_nodes"])
        except RuntimeError as error:
            self.violations.append(str(error))
        finally:
            if not options.tree:
                self.run_command("stop")
        results = self.collect_results()
        delay_s = min(options.fault_delay, options.duration)
        return {
            "member_count": len(self.end_times),
            "retried_member_count": self.check_ranks(results),
            "members_per_hour_before_faults": self.get_hourly_rate(0, delay_s),
            "members_per_hour_with_faults": self.get_hourly_rate(delay_s, options.duration),
            "faults": sum((Counter(result["faults"]) for result in results), Counter()),
            "dead_node_count": dead_node_count,
            "resources": self.check_resources(results),
            "violation_count": len(self.violations),
            "violations": self.violations[:20],
        }


def run_host(options: argparse.Namespace) -> int:
    host = LocalHost(options)
    host.run_until_end()
    # The collector listens once every rank has ended.
    deadline = time.monotonic() + 2 * COMMAND_TIMEOUT_S
    while time.monotonic() < deadline:
        address = (options.collector, options.port)
        with contextlib.suppress(OSError), socket.create_connection(address, 30) as connection:
            connection.sendall(json.dumps(host.get_results()).encode())
            return 0
        time.sleep(2)
    return 1


def main() -> int:
    options = parse_arguments()
    if options.command == "host":
        return run_host(options)
    result = Soak(options).run_soak()
    print(json.dumps(result))
    return 1 if result["violation_count"] else 0


if __name__ == "__main__":
    sys.exit(main())
