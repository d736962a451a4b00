"""A tree that `banyan start` has started."""

import contextlib
import json
from pathlib import Path
from typing import Any

import psutil

from harness.job import Job, Result
from harness.paths import BANYAN
from harness.runner import Runner
from harness.waiting import WAIT_TIMEOUT_S, wait_until


class ResidentTree:
    """A context manager that stops the tree. Its commands run in `directory`.

    `options` are those of Runner.start_command; the constructor's apply to every command.
    """

    def __init__(self, runner: Runner, directory: Path, *arguments: object, **options: Any) -> None:
        self.directory = directory
        self.path = directory / "tree"
        self._runner = runner
        self._options = {"cwd": directory, **options}
        self._starter = self.start_command("start", *arguments)
        self._starter.wait_for_exit().assert_success()

    def __enter__(self) -> "ResidentTree":
        return self

    def __exit__(self, exception_type: object, *_: object) -> None:
        if exception_type is None and self.path.exists():
            self.run_command("stop").assert_success()

    def resume_queue(self, *arguments: object) -> Result:
        """Starts the next tree. `arguments` are its host options."""
        self._starter = self.start_command("start", "--resume", *arguments)
        return self._starter.wait_for_exit().assert_success()

    def kill_processes(self) -> None:
        """As a power loss does: no process outlives another one, and so none reacts."""
        processes = self.find_processes()
        for action in (psutil.Process.suspend, psutil.Process.kill):
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    action(process)
        wait_until(lambda: not self.find_processes(), "the tree's processes have ended")

    def set_prefix(self, prefix: list[str]) -> None:
        self._options["prefix"] = prefix

    def start_command(self, subcommand: str, *arguments: object, **options: Any) -> Job:
        command = [BANYAN, subcommand, "--tree", self.path, *arguments]
        return self._runner.start_command(*command, **(self._options | options))

    def run_command(self, subcommand: str, *arguments: object, **options: Any) -> Result:
        return self.start_command(subcommand, *arguments, **options).wait_for_exit()

    def start_detached_job(self, *arguments: object) -> str:
        """Returns the job id."""
        return self.run_command("run", "--detach", *arguments).assert_success().stdout.strip()

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json").assert_success().stdout)["trees"][0]

    def list_jobs(self) -> Any:
        return json.loads(self.run_command("jobs", "--json").assert_success().stdout)["jobs"]

    def read_events(self, event_type: str) -> list[Any]:
        lines = self.run_command("log", "--json").assert_success().stdout.splitlines()
        return [event for event in map(json.loads, lines) if event["type"] == event_type]

    def wait_for_phases(self, *phases: str, timeout_s: float = WAIT_TIMEOUT_S) -> None:
        """Waits until the tree's jobs have exactly these phases."""
        wait_until(
            lambda: sorted(job["phase"] for job in self.get_status()["jobs"]) == sorted(phases),
            f"the jobs have the phases {phases}",
            timeout_s,
        )

    def find_root(self) -> psutil.Process:
        return psutil.Process(self.get_status()["root_pid"])

    def find_daemons(self) -> list[psutil.Process]:
        """Returns the live nodes' daemons in node order. Needs a free slot on each."""
        script = "echo $BANYAN_RANK $BANYAN_DAEMON_PID"
        output = self.run_command("run", "--ppn", 1, "sh", "-c", script).assert_success().stdout
        rows = sorted([int(field) for field in line.split()] for line in output.splitlines())
        return [psutil.Process(pid) for _, pid in rows]

    def find_processes(self) -> list[psutil.Process]:
        """Returns the root, the daemons and the watchdogs."""
        return self._starter.find_processes()
