#!/usr/bin/python3
"""Runs the tests of finished builds, and fails on any sanitizer report.

The stages follow one another, because some saturate the CPU and others check real deadlines.
Within a stage, builds run concurrently if the machine has the cores.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[1]
MIN_JOBS_PER_CONCURRENT_BUILD = 10
MIN_JOBS_FOR_CONCURRENT_FLOODS = 24
REPORT_LINE_COUNT = 60
# These check deadlines as short as 1 s, so they do not overlap with tests that saturate the CPU.
FAULT_TEST_PATHS = ["tests/promises", "tests/system/test_failure_detection.py"]
REPRODUCER_PATH = "tests/reproducers"
CPUS_PER_REPRODUCER = 4

Command = Sequence[object]


class Build:
    def __init__(self, directory: Path, job_count: int) -> None:
        self.directory = directory.resolve()
        self.report_directory = self.directory / "sanitizer-reports"
        self._job_count = job_count
        cache = (self.directory / "CMakeCache.txt").read_text()
        self.has_sanitizers = bool(re.search(r"^BANYAN_SANITIZERS:STRING=.", cache, re.MULTILINE))
        exclusive_markers = ["exclusive"]
        if job_count < MIN_JOBS_FOR_CONCURRENT_FLOODS:
            exclusive_markers.append("flood")
        if self.has_sanitizers:
            exclusive_markers.append("tight_deadline")
        self.exclusive_filter = f"({' or '.join(exclusive_markers)})"

    def make_environment(self) -> dict[str, str]:
        # Daemons have no stderr, so reports go to files.
        log_option = f"log_path='{self.report_directory}/report'"
        return {
            **os.environ,
            "BANYAN_BUILD_DIRECTORY": str(self.directory),
            # UBSan ignores log_path beside ASan; it aborts, which ASan reports with the stack.
            "ASAN_OPTIONS": f"{log_option}:handle_abort=1",
            "UBSAN_OPTIONS": f"{log_option}:abort_on_error=1:print_stacktrace=1",
            # An unjoined std::thread aborts by itself, so thread leaks only follow _exit().
            "TSAN_OPTIONS": f"{log_option}:atexit_sleep_ms=0:report_thread_leaks=0",
        }

    def make_ctest_command(self, *options: object) -> Command:
        return [
            *("ctest", "--test-dir", self.directory, "--parallel", self._job_count),
            *("--output-on-failure", "--no-tests=error", *options),
        ]

    def make_pytest_command(self, marker_filter: str, *options: object) -> Command:
        if self.has_sanitizers:
            marker_filter += " and not release_only"
        return [sys.executable, "-m", "pytest", "--durations=5", "-m", marker_filter, *options]

    def make_suite_command(self, selection: Sequence[str]) -> Command:
        # One test runs tens of processes, which mostly wait.
        # Sanitizer builds have under half of the fault tests, so fewer workers end as early.
        sanitizer_jobs_per_test = 8 if selection == FAULT_TEST_PATHS else 5
        jobs_per_test = sanitizer_jobs_per_test if self.has_sanitizers else 3
        worker_count = max(2, self._job_count // jobs_per_test)
        return self.make_pytest_command(
            f"not {self.exclusive_filter}", "--numprocesses", worker_count, *selection
        )


class Runner:
    def __init__(self, builds: Sequence[Build], is_concurrent: bool) -> None:
        self.builds = builds
        self.is_concurrent = is_concurrent
        self.summary_lines: list[str] = []
        self.has_failed = False

    def run_stage(
        self, name: str, commands: Sequence[Command], is_background: bool = False
    ) -> None:
        """`commands` has one entry per build. An empty entry omits its build."""

        def run_command(build: Build, command: Command) -> None:
            if not command:
                return
            start_time = time.monotonic()
            # A pipe would stay open in any process that a failed test leaves.
            with tempfile.TemporaryFile("w+", errors="replace") as log_file:
                exit_status = subprocess.call(
                    list(map(str, command)),
                    cwd=PROJECT_DIRECTORY,
                    env=build.make_environment(),
                    stdout=log_file if self.is_concurrent or is_background else None,
                    stderr=subprocess.STDOUT,
                )
                log_file.seek(0)
                log = log_file.read()
            if exit_status != 0:
                self.has_failed = True
            outcome = "passed" if exit_status == 0 else "FAILED"
            duration_s = time.monotonic() - start_time
            line = f"{name} of {build.directory.name}: {outcome} in {duration_s:.0f} s"
            self.summary_lines.append(line)
            print(log + line, flush=True)

        with ThreadPoolExecutor(len(self.builds) if self.is_concurrent else 1) as executor:
            list(executor.map(run_command, self.builds, commands))

    def run_virtual_time_tests(self) -> None:
        """They have no deadlines, so they take only the CPU time that other tests leave."""
        options = ("--label-regex", "virtual_time", "--timeout", 1800)
        commands = [
            ["chrt", "--idle", 0, *build.make_ctest_command(*options)] for build in self.builds
        ]
        self.run_stage("virtual-time tests", commands, is_background=True)

    def run_unit_tests(self) -> None:
        options = ("--label-exclude", "virtual_time", "--timeout", 600)
        self.run_stage("unit tests", [build.make_ctest_command(*options) for build in self.builds])

    def run_suite(self, name: str, selection: Sequence[str]) -> None:
        self.run_stage(name, [build.make_suite_command(selection) for build in self.builds])

    def run_exclusive_tests(self) -> None:
        """Concurrent builds get disjoint CPUs."""
        all_cpus = sorted(os.sched_getaffinity(0))
        commands = []
        for index, build in enumerate(self.builds):
            cpus = all_cpus[index :: len(self.builds)] if self.is_concurrent else all_cpus
            prefix = ["taskset", "--cpu-list", ",".join(map(str, cpus))]
            commands.append([*prefix, *build.make_pytest_command(build.exclusive_filter)])
        self.run_stage("exclusive tests", commands)

    def run_reproducers(self, name: str, marker_filter: str, scripts_per_cpu_group: int) -> None:
        group_count = max(1, len(os.sched_getaffinity(0)) // CPUS_PER_REPRODUCER)
        options = ("--numprocesses", group_count * scripts_per_cpu_group, "-rfEX", REPRODUCER_PATH)
        commands = [
            [] if build.has_sanitizers else build.make_pytest_command(marker_filter, *options)
            for build in self.builds
        ]
        self.run_stage(name, commands)

    def run_all_tests(self) -> None:
        for build in self.builds:
            shutil.rmtree(build.report_directory, ignore_errors=True)
            build.report_directory.mkdir()
        with ThreadPoolExecutor() as executor:
            background_stage = executor.submit(self.run_virtual_time_tests)
            self.run_unit_tests()
            later_paths = [*FAULT_TEST_PATHS, REPRODUCER_PATH]
            self.run_suite("system tests", [f"--ignore={path}" for path in later_paths] + ["tests"])
            self.run_suite("fault tests", FAULT_TEST_PATHS)
            background_stage.result()
        self.run_exclusive_tests()
        self.run_reproducers("reproducers of fixed bugs", "not xfail", scripts_per_cpu_group=1)
        self.run_reproducers("reproducers of open bugs", "xfail", scripts_per_cpu_group=4)
        for build in self.builds:
            for path in sorted(build.report_directory.iterdir()):
                lines = path.read_text(errors="replace").splitlines()[:REPORT_LINE_COUNT]
                print(f"Sanitizer report {path}:", *lines, sep="\n")
                self.summary_lines.append(f"FAILED: sanitizer report {path}")
                self.has_failed = True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job-count", type=int, required=True, help="see tools/get-job-count")
    parser.add_argument("build_directories", type=Path, nargs="+")
    arguments = parser.parse_args()
    builds = [Build(directory, arguments.job_count) for directory in arguments.build_directories]
    max_build_count = arguments.job_count // MIN_JOBS_PER_CONCURRENT_BUILD
    runner = Runner(builds, is_concurrent=1 < len(builds) <= max_build_count)
    runner.run_all_tests()
    print(*runner.summary_lines, sep="\n")
    return int(runner.has_failed)


if __name__ == "__main__":
    sys.exit(main())
