#!/usr/bin/python3
"""Submits ensembles to a resident tree without a break, while nodes and roots fail.

`run` checks that every member ends with one successful outcome, and that the memory and descriptors
of the tree's processes on this machine stay flat. `check` reads what the ranks wrote, and checks
that no member ran twice at once; with --local-nodes, `run` does that too. Both print one JSON
object, and exit with status 1 after a violation.

The faults are signals to processes on this machine. For other machines, inject faults from outside
with --fault-interval 0. If they share no file system, give `check` a copy of each one's directory.
Their clocks must agree within a second.
"""

import argparse
import contextlib
import json
import random
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psutil  # type: ignore[import]

RANKS_PER_MEMBER = 2
RETRY_COUNT = 5
# Longer than a lease, so that a frozen daemon is dead when it resumes.
FREEZE_S = 12
# $1 is the directory, and $2 the member's key. It appends a line for each 0.2 s of its life.
RANK_SCRIPT = r"""
mkdir -p "$1"; exec 3>>"$1/ranks.$BANYAN_DAEMON_PID.$HOSTNAME"
for ((step = RANDOM % 6 + 2; step > 0; --step)); do
  echo "$2 $BANYAN_RETRY_COUNT $BANYAN_RANK $EPOCHREALTIME alive" >&3; sleep 0.2
done
echo "$2 $BANYAN_RETRY_COUNT $BANYAN_RANK $EPOCHREALTIME done" >&3
echo "$2 $BANYAN_RETRY_COUNT $BANYAN_RANK"
"""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run")
    run.add_argument("directory", type=Path, help="a new directory for the results")
    run.add_argument("--banyan", type=Path, default=Path("build/bin/banyan"))
    run.add_argument("--tree", type=Path, help="a running tree, in place of --local-nodes")
    run.add_argument("--local-nodes", type=int, default=16)
    run.add_argument("--members", type=int, default=24, help="per ensemble")
    run.add_argument("--submitters", type=int, default=4, help="half of them detach")
    run.add_argument("--duration", type=float, default=1800, help="seconds")
    run.add_argument("--fault-interval", type=float, default=20, help="seconds; 0: no faults")
    run.add_argument("--seed", type=int, default=1)
    commands.add_parser("check").add_argument("directories", type=Path, nargs="+")
    return parser.parse_args()


class Soak:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.directory.resolve()
        self.tree_path: Path = options.tree or self.directory / "tree"
        self.is_ending = threading.Event()
        self.violations: list[str] = []
        self.member_keys: list[str] = []
        self.fault_counts: Counter[str] = Counter()
        self.samples: dict[str, list[float]] = defaultdict(list)
        self.daemons: list[psutil.Process] = []

    def run_command(self, command: str, *arguments: object) -> str:
        """Returns stdout. Any status but 0 is a violation."""
        words = [self.options.banyan, command, "--tree", self.tree_path, *arguments]
        result = subprocess.run(
            [str(word) for word in words],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=900,
            check=False,
            env={"PATH": "/usr/bin:/bin", "LC_ALL": "C"} if command == "run" else None,
        )
        if result.returncode != 0:
            message = f"{command} has status {result.returncode}: {result.stderr[-2000:]}"
            raise RuntimeError(message)
        return result.stdout

    def find_local_process(self, host: str, pid: int) -> psutil.Process | None:
        with contextlib.suppress(psutil.NoSuchProcess):
            if host == Path("/proc/sys/kernel/hostname").read_text().strip():
                return psutil.Process(pid)
        return None

    def find_root(self) -> psutil.Process | None:
        status = json.loads(self.run_command("status", "--json"))["trees"][0]
        return self.find_local_process(status["root_host"], status["root_pid"])

    def find_daemons(self) -> list[psutil.Process]:
        output = self.run_command(
            "run", "--ppn", 1, "bash", "-c", "echo $HOSTNAME $BANYAN_DAEMON_PID"
        )
        rows = sorted(line.split() for line in output.splitlines())
        daemons = (self.find_local_process(host, int(pid)) for host, pid in rows)
        return [daemon for daemon in daemons if daemon is not None]

    def run_ensemble(self, name: str, *, is_detached: bool) -> None:
        count = self.options.members
        keys = [f"{name}.{index}" for index in range(count)]
        options = ["--members", count, "-n", count * RANKS_PER_MEMBER, "--retries", RETRY_COUNT]
        options += ["--job-name", name, "--chdir", "/"]
        program = ["bash", "-c", RANK_SCRIPT, "rank", self.directory, name + ".{member}"]
        if is_detached:
            options += ["--detach", "--no-wait", "--output", "/dev/null"]
            job_ids = self.run_command("run", *options, *program).split()
            jobs = json.loads(self.run_command("jobs", "--json"))["jobs"]
            if [job["job_id"] for job in jobs if job["name"] == name] != job_ids:
                self.violations.append(f"the tree does not list each member of {name} once")
            self.run_command("wait", *job_ids)
        else:
            lines = self.run_command("run", *options, *program).splitlines()
            reported_ranks = {(line.split()[0], line.split()[2]) for line in lines}
            if len(set(lines)) != len(lines) or len(reported_ranks) != count * RANKS_PER_MEMBER:
                self.violations.append(f"output of {name} is repeated or missing")
        self.member_keys += keys

    def submit_ensembles(self, submitter_index: int) -> None:
        index = 0
        while not self.is_ending.is_set():
            self.run_ensemble(f"e{submitter_index}-{index}", is_detached=submitter_index % 2 == 1)
            index += 1

    def inject_faults(self) -> None:
        """Lost nodes do not return, so at most half of them fail."""
        generator = random.Random(self.options.seed)
        victims = generator.sample(self.daemons, len(self.daemons) // 2)
        while self.options.fault_interval and not self.is_ending.wait(self.options.fault_interval):
            role = generator.choice(["root", "node"]) if victims else "root"
            process = self.find_root() if role == "root" else victims.pop()
            fault = generator.choice([signal.SIGKILL, signal.SIGSTOP])
            if process is None:
                continue
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(fault)
                self.fault_counts[f"{role} {fault.name}"] += 1
                if fault == signal.SIGSTOP:
                    self.is_ending.wait(FREEZE_S)
                    process.resume()

    def sample_resources(self) -> None:
        while not self.is_ending.wait(self.options.duration / 60):
            root = self.find_root()
            for role, processes in (("daemon", self.daemons), ("root", [root] if root else [])):
                sizes, counts = [], []
                for process in processes:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        memory = process.memory_info()
                        counts.append(process.num_fds())
                        sizes.append((memory.rss - memory.shared) / 2**20)
                if sizes:
                    self.samples[f"{role}_private_mib"].append(statistics.median(sizes))
                    self.samples[f"{role}_descriptors"].append(statistics.median(counts))

    def check_resources(self) -> dict[str, list[float]]:
        """Returns the median of each third. The first fills the tree's history of results."""
        medians = {}
        for name, values in self.samples.items():
            size = max(len(values) // 3, 1)
            parts = (values[:size], values[-2 * size :][:size], values[-size:])
            medians[name] = [round(statistics.median(part), 1) for part in parts]
            if medians[name][2] > 1.25 * medians[name][1] + 2:
                self.violations.append(f"{name} grows: {medians[name]}")
        return medians

    def run_tasks(self) -> None:
        self.daemons = self.find_daemons()
        with ThreadPoolExecutor(self.options.submitters + 2) as pool:
            tasks = [pool.submit(self.inject_faults), pool.submit(self.sample_resources)]
            tasks += [pool.submit(self.submit_ensembles, i) for i in range(self.options.submitters)]
            try:
                time.sleep(self.options.duration)
            finally:
                self.is_ending.set()
        self.violations += [str(task.exception()) for task in tasks if task.exception()]

    def run_soak(self) -> dict[str, Any]:
        self.directory.mkdir(parents=True)
        if not self.options.tree:
            self.run_command("start", "--local-nodes", self.options.local_nodes, "--ppn", 2)
        start_time = time.monotonic()
        try:
            self.run_tasks()
            duration_s = time.monotonic() - start_time
        finally:
            if not self.options.tree:
                self.run_command("stop")
        (self.directory / "members").write_text("\n".join(self.member_keys))
        return {
            "duration_s": round(duration_s),
            "members_per_hour": round(len(self.member_keys) * 3600 / duration_s),
            "faults": self.fault_counts,
            "resources": self.check_resources(),
        }


def check_ranks(directories: list[Path], violations: list[str]) -> dict[str, Any]:
    """Compares the members that succeeded with what their ranks wrote."""
    times: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    end_counts: Counter[tuple[str, int, int]] = Counter()
    member_keys = []
    for directory in directories:
        for path in directory.glob("members"):
            member_keys += path.read_text().split()
        for path in directory.glob("ranks.*"):
            for line in path.read_text().splitlines():
                key, retry_count, rank, timestamp, state = line.split()
                times[key][int(retry_count)].append(float(timestamp))
                end_counts[key, int(retry_count), int(rank)] += state == "done"
    for key in member_keys:
        attempts = times[key]
        last_attempt = max(attempts, default=0)
        if any(end_counts[key, last_attempt, rank] != 1 for rank in range(RANKS_PER_MEMBER)):
            violations.append(f"the last attempt of {key} did not end once on each rank")
        for attempt in set(attempts) - {last_attempt}:
            next_start = min(min(attempts[later]) for later in attempts if later > attempt)
            if max(attempts[attempt]) > next_start:
                violations.append(f"attempt {attempt} of {key} overlaps a later one")
    retried_count = sum(max(times[key], default=0) > 0 for key in member_keys)
    return {"member_count": len(member_keys), "retried_member_count": retried_count}


def main() -> int:
    options = parse_arguments()
    violations: list[str] = []
    if options.command == "check":
        result = check_ranks(options.directories, violations)
    else:
        soak = Soak(options)
        result = soak.run_soak()
        violations = soak.violations
        if not options.tree:
            result |= check_ranks([soak.directory], violations)
    print(json.dumps(result | {"violation_count": len(violations), "violations": violations[:20]}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
