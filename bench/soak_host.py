"""One machine's part of soak.py: it injects faults, and samples memory and descriptors.

It knows the daemons from the names of the files that their ranks write, and a root as their child.
"""

import argparse
import contextlib
import os
import random
import signal
import socket
import statistics
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

# Longer than a lease, so that a frozen or cut off daemon is dead when the fault ends.
OUTAGE_S = 12


class Process:
    """Holds a pidfd, so that no signal reaches a process that has reused the id."""

    def __init__(self, pid: int) -> None:
        self.path = Path(f"/proc/{pid}")
        self.descriptor = os.pidfd_open(pid)

    def __del__(self) -> None:
        if hasattr(self, "descriptor"):
            os.close(self.descriptor)

    def send_signal(self, number: int) -> bool:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.descriptor, number)
            return True
        return False

    def has_subcommand(self, name: bytes) -> bool:
        with contextlib.suppress(OSError):
            return (self.path / "cmdline").read_bytes().split(b"\0")[1:2] == [name]
        return False

    def find_roots(self) -> list["Process"]:
        children: list[Process] = []
        with contextlib.suppress(OSError):
            for path in self.path.glob("task/*/children"):
                for pid in path.read_text().split():
                    with contextlib.suppress(OSError):
                        children.append(Process(int(pid)))
        return [child for child in children if child.has_subcommand(b"root")]

    def measure_resources(self) -> dict[str, float]:
        with contextlib.suppress(OSError):
            _, resident, shared, *_ = map(int, (self.path / "statm").read_text().split())
            if resident != 0:
                return {
                    "private_mib": (resident - shared) * os.sysconf("SC_PAGE_SIZE") / 2**20,
                    "descriptors": len(list((self.path / "fd").iterdir())),
                }
        return {}


def find_marked_processes(variable: str) -> list[Process]:
    """Returns the live processes whose environment has `variable`, a NAME=VALUE."""
    processes = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            process = Process(int(path.name))
            if variable.encode() in (path / "environ").read_bytes().split(b"\0"):
                processes.append(process)
    return processes


class LocalHost:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.first_root: Process | None = None
        self.is_ending = threading.Event()
        self._random = random.Random(f"{options.seed} {socket.gethostname()}")
        self._start_time = time.monotonic()
        self._known_paths: set[Path] = set()
        self._daemons: list[Process] = []
        self._failure_times: dict[Process, float] = {}
        self._fault_counts: Counter[str] = Counter()
        self._samples: dict[str, list[list[float]]] = defaultdict(lambda: [[], [], []])

    def run_until_end(self, replace_tree: Callable[[], str] | None = None) -> None:
        """`replace_tree` ends and resumes the whole tree, and returns how it has ended."""
        options = self.options
        resume_time = options.fault_delay + (options.resume_interval if replace_tree else 0)
        root_fault_time = options.fault_delay
        while not self.is_ending.wait(1) and (now := self._get_time()) < options.duration:
            self._find_daemons()
            self._sample_resources(int(3 * now / options.duration))
            if replace_tree and now >= resume_time:
                self._fault_counts[f"tree {replace_tree()}"] += 1
                self._daemons, self._failure_times = [], {}
                interval = self._random.uniform(0.5, 1.5) * options.resume_interval
                resume_time = self._get_time() + interval
            if not options.fault_interval:
                continue
            if now >= root_fault_time:
                for root in self._find_roots():
                    self._inject_fault("root", root, self._random.choice(["kill", "freeze"]))
                interval = self._random.uniform(0.5, 1.5) * options.fault_interval
                root_fault_time = self._get_time() + interval
            elif due := [daemon for daemon, at in self._failure_times.items() if at <= now]:
                if not self._can_lose_node():
                    continue
                del self._failure_times[due[0]]
                kinds = ["kill", "freeze"] + (["cut"] if options.cut_command else [])
                self._inject_fault("node", due[0], self._random.choice(kinds))

    def get_results(self) -> dict[str, Any]:
        """The samples of each kind are grouped by thirds of the duration."""
        paths = self.options.directory.glob("ranks.*")
        return {
            "faults": self._fault_counts,
            "samples": self._samples,
            "rank_lines": [line for path in paths for line in path.read_text().splitlines()],
        }

    def _get_time(self) -> float:
        return time.monotonic() - self._start_time

    def _can_lose_node(self) -> bool:
        """A tree survives only while over half of its nodes remain. Faults that became due during
        a freeze would otherwise take more, faster than `nodes add` replaces them."""
        if not self.options.node_lifetime:
            return True
        return bool(2 * (len(self._failure_times) - 1) > self.options.local_nodes)

    def _find_daemons(self) -> None:
        for path in sorted(set(self.options.directory.glob("ranks.*")) - self._known_paths):
            self._known_paths.add(path)
            _, pid, host = path.name.split(".", 2)
            with contextlib.suppress(OSError):
                if host == socket.gethostname():
                    self._add_daemon(Process(int(pid)))

    def _add_daemon(self, daemon: Process) -> None:
        if not daemon.has_subcommand(b"daemon"):
            return
        self._daemons.append(daemon)
        if lifetime := self.options.node_lifetime:
            start_time = max(self._get_time(), self.options.fault_delay)
            self._failure_times[daemon] = start_time + self._random.uniform(0, 2) * lifetime
        elif self._random.random() < self.options.node_failure_share:
            window = (self.options.fault_delay, self.options.duration - OUTAGE_S)
            self._failure_times[daemon] = self._random.uniform(*window)

    def _find_roots(self) -> list[Process]:
        roots = [root for daemon in self._daemons for root in daemon.find_roots()]
        if self.first_root and self.first_root.measure_resources():
            roots.append(self.first_root)
        return roots

    def _sample_resources(self, third: int) -> None:
        for role, processes in (("daemon", self._daemons), ("root", self._find_roots())):
            measurements = [values for item in processes if (values := item.measure_resources())]
            for name in measurements[0] if measurements else []:
                median = statistics.median(values[name] for values in measurements)
                self._samples[f"{role}_{name}"][third].append(median)

    def _inject_fault(self, role: str, process: Process, kind: str) -> None:
        numbers = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP, "cut": 0}
        if not process.send_signal(numbers[kind]):
            return
        self._fault_counts[f"{role} {kind}"] += 1
        if kind == "freeze":
            self.is_ending.wait(OUTAGE_S)
            process.send_signal(signal.SIGCONT)
        elif kind == "cut":
            try:
                subprocess.run(self.options.cut_command, check=True)
                time.sleep(OUTAGE_S)
            finally:
                subprocess.run(self.options.reconnect_command, check=False)
