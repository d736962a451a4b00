"""One run of a scenario: its tree, its faults, the ranks' records and the results of its checks."""

import collections
import contextlib
import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import psutil

DEATH_DEADLINE_S = 10
HANG_TIMEOUT_S = 30
PAUSE_DURATION_S = 2.9
PROGRAM_NAMES = ("fence_load", "mpi_load")
# These end no job of a resident tree.
HARMLESS_FAULTS = ("pause_daemon", "pause_root", "kill_root", "freeze_root", "add_node")
FATAL_FAULTS = ("kill_rank", "kill_daemon", "freeze_daemon")


class Event(NamedTuple):
    time: float
    job: str
    rank: int
    name: str
    fields: tuple[int, ...]


class Fault(NamedTuple):
    kind: str
    start_time: float
    end_time: float  # of the kill() call
    pid: int


class Run:
    def __init__(self, prefix: Path, program_directory: Path, seed: str) -> None:
        self.banyan = prefix / "bin/banyan"
        self.program_directory = program_directory
        self.generator = random.Random(seed)
        self.faults: list[Fault] = []
        self.check_counts: collections.Counter[str] = collections.Counter()
        self.violations: list[tuple[str, str]] = []
        self.worst_delays_s: dict[str, float] = {}
        self.tree_options: tuple[str, ...] = ()
        self._events: list[Event] = []
        self._command_count = 0
        Path("record").touch()
        self._record_file = Path("record").open()  # noqa: SIM115
        self._partial_line = ""
        os.environ.update(
            RECORD_PATH=str(Path.cwd() / "record"), STOP_PATH=str(Path.cwd() / "stop")
        )

    def check_promise(self, promise: str, is_kept: bool, detail: object) -> None:
        self.check_counts[promise] += 1
        if not is_kept:
            self.violations.append((promise, str(detail)[:600]))

    def check_delay(self, promise: str, delay_s: float, limit_s: float, detail: object) -> None:
        self.worst_delays_s[promise] = max(delay_s, self.worst_delays_s.get(promise, 0))
        self.check_promise(promise, delay_s <= limit_s, f"{delay_s:.1f} s > {limit_s} s: {detail}")

    def start_command(self, subcommand: str, *arguments: object) -> subprocess.Popen:
        """The process gets the attributes stdout_path and stderr_path."""
        self._command_count += 1
        command = [self.banyan, *subcommand.split(), *self.tree_options, *map(str, arguments)]
        paths = [Path(f"command{self._command_count}.{suffix}") for suffix in ("out", "err")]
        print(f"{time.monotonic():.3f} {paths[0].stem}:", *command[1:], flush=True)
        with paths[0].open("w") as stdout, paths[1].open("w") as stderr:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr
            )
        process.stdout_path, process.stderr_path = paths
        return process

    def run_command(self, subcommand: str, *arguments: object, timeout_s: float = 120) -> str:
        process = self.start_command(subcommand, *arguments)
        if process.wait(timeout_s) != 0:
            raise RuntimeError(f"{subcommand}: status {process.returncode}: {read_stderr(process)}")
        return process.stdout_path.read_text()

    def start_tree(self, node_count: int, *options: object) -> None:
        self.tree_options = ("--tree", str(Path.cwd() / "tree"))
        self.run_command("start", "--local-nodes", node_count, *options)

    def get_status(self) -> dict:
        return json.loads(self.run_command("status", "--json"))["trees"][0]

    def list_daemon_pids(self) -> list[int]:
        """In node order. Each node needs a free slot."""
        script = "echo $BANYAN_RANK $BANYAN_DAEMON_PID"
        lines = self.run_command("run", "--ppn", 1, "sh", "-c", script).splitlines()
        return [pid for _, pid in sorted(tuple(map(int, line.split())) for line in lines)]

    def read_events(self, name: str | None = None) -> list[Event]:
        *lines, self._partial_line = (self._partial_line + self._record_file.read()).split("\n")
        for line in lines:
            time_text, job, rank, event_name, *fields = line.split()
            self._events.append(
                Event(float(time_text), job, int(rank), event_name, tuple(map(int, fields)))
            )
        return [event for event in self._events if name in (None, event.name)]

    def send_fault(self, kind: str, pid: int) -> None:
        start_time = time.monotonic()
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL if kind.startswith("kill") else signal.SIGSTOP)
            self.faults.append(Fault(kind, start_time, time.monotonic(), pid))
            print(f"{start_time:.3f} {kind} {pid}", flush=True)
            if kind.startswith("pause"):
                time.sleep(PAUSE_DURATION_S)
                os.kill(pid, signal.SIGCONT)

    def inject_fault(self, kind: str, start_event: Event | None = None) -> None:
        """A fault of a rank or daemon hits that of start_event."""
        if kind == "add_node":
            process = self.start_command("nodes add", "--local-nodes", self.generator.randint(1, 3))
            self.check_promise("join.completes", wait_for_exit(process) == 0, read_stderr(process))
        elif kind.endswith("root"):
            self.send_fault(kind, self.get_status()["root_pid"])
        else:
            self.send_fault(kind, start_event.fields[0 if kind == "kill_rank" else 1])

    def find_death(self, start_event: Event) -> Fault | None:
        """Returns the first fault that has hit the rank of start_event or its node."""
        faults = (fault for fault in self.faults if fault.kind in FATAL_FAULTS)
        return next((fault for fault in faults if fault.pid in start_event.fields[:2]), None)

    def check_no_rank_remains(self) -> None:
        """Call it when all results are known. A result follows the end of its job's ranks."""
        wait_until(lambda: not list_ranks(), 1)
        self.check_promise("launch.no_stray_rank", not list_ranks(), list_ranks())


def list_ranks() -> list[int]:
    return [
        process.pid
        for process in psutil.process_iter(["name", "status"])
        if process.info["name"] in PROGRAM_NAMES and process.info["status"] != psutil.STATUS_ZOMBIE
    ]


def read_stderr(process: subprocess.Popen) -> str:
    lines = process.stderr_path.read_text(errors="replace").splitlines()
    return " | ".join([line for line in lines if line.startswith("banyan")] or lines)[-500:]


def wait_for_exit(process: subprocess.Popen, timeout_s: float = HANG_TIMEOUT_S) -> int | None:
    with contextlib.suppress(subprocess.TimeoutExpired):
        return process.wait(timeout_s)
    return None


def wait_until(predicate: Callable[[], object], timeout_s: float = HANG_TIMEOUT_S) -> bool:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def require_condition(
    description: str, predicate: Callable[[], object], timeout_s: float = 60
) -> None:
    if not wait_until(predicate, timeout_s):
        raise TimeoutError(f"no {description} within {timeout_s} s")
