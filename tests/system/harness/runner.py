"""Starts the commands of one test and accounts for their processes."""

import itertools
import os
import subprocess
import time
import uuid
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import psutil

from harness.job import Job, Result
from harness.paths import BANYAN
from harness.processes import MARKER_VARIABLE, find_processes, kill_processes
from harness.waiting import EXIT_TIMEOUT_S

# The launch promise: no stray process remains after this time.
STRAY_TIMEOUT_S = 30


class Runner:
    def __init__(self, output_directory: Path) -> None:
        self._output_directory = output_directory
        self._marker = uuid.uuid4().hex
        self._jobs: list[Job] = []
        self._job_indexes = itertools.count()

    def start_command(
        self,
        *arguments: object,
        prefix: Sequence[object] = (),
        environment: Mapping[str, str] | None = None,
        **popen_options: Any,
    ) -> Job:
        """Starts `prefix` + `arguments`, each converted by str, in a new session.

        `environment` adds variables. Output goes to files unless `popen_options` redirects it.
        """
        index = next(self._job_indexes)  # Some tests start commands from several threads.
        marker = f"{self._marker}.{index}."
        directory = self._output_directory / str(index)
        directory.mkdir()
        with (
            (directory / "stdout").open("wb") as stdout,
            (directory / "stderr").open("wb") as stderr,
        ):
            defaults: dict[str, Any] = {
                "env": {**os.environ, **(environment or {}), MARKER_VARIABLE: marker},
                "stdin": subprocess.DEVNULL,
                "stdout": stdout,
                "stderr": stderr,
                "start_new_session": True,
            }
            command = [str(argument) for argument in (*prefix, *arguments)]
            process = subprocess.Popen(command, **(defaults | popen_options))
        self._jobs.append(Job(process, marker, directory))
        return self._jobs[-1]

    def start_job(self, *arguments: object, **options: Any) -> Job:
        """Starts `banyan run`. `options` are those of start_command."""
        return self.start_command(BANYAN, "run", *arguments, **options)

    def run_job(
        self, *arguments: object, timeout_s: float = EXIT_TIMEOUT_S, **options: Any
    ) -> Result:
        return self.start_job(*arguments, **options).wait_for_exit(timeout_s)

    def find_processes(self) -> list[psutil.Process]:
        return find_processes(self._marker)

    def kill_processes(self) -> list[str]:
        """Kills every process of this test and returns a description of each."""
        descriptions = kill_processes(self._marker)
        for job in self._jobs:
            job.process.kill()
            job.process.wait()
        return descriptions

    def assert_no_strays(self, timeout_s: float = STRAY_TIMEOUT_S) -> None:
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            # One scan can miss a process that is within execve, or whose parent exits meanwhile.
            if not self.find_processes() and not self.find_processes():
                return
            time.sleep(0.05)
        strays = self.kill_processes()
        assert not strays, f"processes remain after {timeout_s} s"
