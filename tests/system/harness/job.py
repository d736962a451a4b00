"""A running command, usually `banyan run`, and its result."""

import contextlib
import os
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

import psutil

from harness.processes import find_processes
from harness.waiting import EXIT_TIMEOUT_S, WAIT_TIMEOUT_S, wait_until


@dataclass
class Result:
    """os.fsencode recovers the exact bytes of `stdout` and `stderr`."""

    exit_status: int
    stdout: str
    stderr: str
    duration_s: float

    def assert_success(self) -> "Result":
        assert self.exit_status == 0, self.stderr
        return self

    def assert_failure(self, exit_status: int, *expected_texts: str) -> "Result":
        """Checks the status, and that banyan printed one message with all of `expected_texts`."""
        assert self.exit_status == exit_status, self.stderr
        messages = [line for line in self.stderr.splitlines() if line.startswith("banyan: ")]
        assert len(messages) == 1, self.stderr
        for text in expected_texts:
            assert text in messages[0]
        return self

    def get_sorted_lines(self) -> list[str]:
        return sorted(self.stdout.splitlines())


class Job:
    def __init__(self, process: subprocess.Popen[bytes], marker: str, directory: Path) -> None:
        self.process = process
        self._marker = marker
        self._directory = directory
        self._start_time = time.monotonic()

    def read_stdout(self) -> str:
        return os.fsdecode((self._directory / "stdout").read_bytes())

    def read_stderr(self) -> str:
        return os.fsdecode((self._directory / "stderr").read_bytes())

    def wait_for_output(self, text: str, count: int = 1, timeout_s: float = WAIT_TIMEOUT_S) -> None:
        """Waits until stdout contains `text` at least `count` times."""

        def has_output() -> bool:
            exit_status = self.process.poll()
            if self.read_stdout().count(text) >= count:
                return True
            assert exit_status is None, self.read_stderr()
            return False

        wait_until(has_output, f"{count} x {text!r} on stdout", timeout_s)

    def wait_for_exit(self, timeout_s: float = EXIT_TIMEOUT_S) -> Result:
        exit_status = self.process.wait(timeout_s)
        duration_s = time.monotonic() - self._start_time
        return Result(exit_status, self.read_stdout(), self.read_stderr(), duration_s)

    def find_processes(self) -> list[psutil.Process]:
        """Returns the command and its descendants, wherever they were reparented."""
        return find_processes(self._marker)

    def suspend_processes(self, variable_name: str) -> list[psutil.Process]:
        """Suspends and returns the processes whose environment has `variable_name`."""
        suspended_processes = []
        for process in self.find_processes():
            with contextlib.suppress(psutil.Error):
                if variable_name in process.environ():
                    process.suspend()
                    suspended_processes.append(process)
        return suspended_processes

    def find_launcher(self) -> psutil.Process:
        return psutil.Process(self.process.pid)

    def find_root(self) -> psutil.Process:
        """The root is the child that has the launcher's command line and name."""
        launcher = self.find_launcher()

        def find_fork() -> psutil.Process | None:
            for child in launcher.children():
                with contextlib.suppress(psutil.Error):
                    if (child.cmdline(), child.name()) == (launcher.cmdline(), launcher.name()):
                        return child
            return None

        return wait_until(find_fork, "the root starts")

    def find_ranks(self) -> dict[int, psutil.Process]:
        """Returns the ranks that are running now, without their descendants."""
        ranks = {}
        for process in self.find_processes():
            with contextlib.suppress(psutil.Error):
                environment = process.environ()
                if environment.get("BANYAN_DAEMON_PID") == str(process.ppid()):
                    ranks[int(environment["BANYAN_RANK"])] = process
        return ranks

    def find_rank(self, rank: int) -> psutil.Process:
        return wait_until(lambda: self.find_ranks().get(rank), f"rank {rank} starts")

    def find_daemon(self, node_index: int) -> psutil.Process:
        """Requires a running rank on that node, and waits for one."""

        def find_rank_parent() -> psutil.Process | None:
            for rank in self.find_ranks().values():
                with contextlib.suppress(psutil.Error):
                    if rank.environ().get("BANYAN_NODE_INDEX") == str(node_index):
                        return rank.parent()
            return None

        return wait_until(find_rank_parent, f"a rank starts on node {node_index}")

    def find_watchdog(self, node_index: int) -> psutil.Process:
        return psutil.Process(self.find_daemon(node_index).ppid())
