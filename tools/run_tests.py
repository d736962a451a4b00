#!/usr/bin/python3
"""Runs the tests of finished builds, each on CPUs of its own, and fails on any sanitizer report."""

import argparse
import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from cost_table import Cost, CostTable, get_file_name
from cpu_scheduler import CpuScheduler, Result, Task

PROJECT_DIRECTORY = Path(__file__).resolve().parents[1]
REPORT_LINE_COUNT = 60
MAX_BATCH_DURATION_S = 20  # Short tests of one file share a pytest process and its fixtures.
MIN_BATCH_CPU_COUNT = 2
UNIT_TEST_CPU_COUNT = 4
UNIT_TEST_COST = Cost(duration_s=60, load=0)
# They have no deadlines, and run first, while the scheduler measures the machine's slowdown.
VIRTUAL_TIME_TEST_COST = Cost(duration_s=1800, load=0)
# The presets that share the system tests if both run. Most of banyan has a single thread.
SHARING_PRESETS = ("asan", "asan", "asan", "tsan")
PYTEST_COMMAND = (sys.executable, "-m", "pytest", "-p", "no:cacheprovider", "-p", "no:xdist")


@dataclass(frozen=True)
class ListedTest:
    min_cpu_count: int
    uses_threads: bool


def choose_sanitizer_preset(test_id: str) -> str:
    return SHARING_PRESETS[zlib.crc32(test_id.encode()) % len(SHARING_PRESETS)]


class Build:
    def __init__(self, directory: Path, temporary_directory: Path) -> None:
        self.directory = directory.resolve()
        self.preset = self.directory.name.removeprefix("build").lstrip("-") or "release"
        self.report_directory = self.directory / "sanitizer-reports"
        self._log_directory = self.directory / "test-logs"
        for output_directory in (self.report_directory, self._log_directory):
            shutil.rmtree(output_directory, ignore_errors=True)
            output_directory.mkdir()
        self._temporary_directory = temporary_directory
        self._costs = CostTable(PROJECT_DIRECTORY / f"tests/costs/{self.preset}.tsv")
        self._measured_costs: dict[str, Cost] = {}
        self._omitted_ids: set[str] = set()
        self._task_indexes = itertools.count()
        cache = (self.directory / "CMakeCache.txt").read_text()
        self._has_sanitizers = bool(re.search(r"^BANYAN_SANITIZERS:STRING=.", cache, re.MULTILINE))
        # Daemons have no stderr, so reports go to files.
        log_option = f"log_path='{self.report_directory}/report'"
        self._environment = {
            **os.environ,
            "BANYAN_BUILD_DIRECTORY": str(self.directory),
            # UBSan ignores log_path beside ASan; it aborts, which ASan reports with the stack.
            "ASAN_OPTIONS": f"{log_option}:handle_abort=1",
            "UBSAN_OPTIONS": f"{log_option}:abort_on_error=1:print_stacktrace=1",
            # An unjoined std::thread aborts by itself, so thread leaks only follow _exit().
            "TSAN_OPTIONS": f"{log_option}:atexit_sleep_ms=0:report_thread_leaks=0",
        }

    def make_ctest_tasks(self, job_count: int) -> list[Task]:
        command = ["ctest", "--test-dir", self.directory, "--output-on-failure", "--no-tests=error"]
        job_count = -(-job_count // 2)  # The simulations of two presets run side by side.
        return [
            self._make_task(
                "unit tests",
                [*command, "-j", UNIT_TEST_CPU_COUNT, "-LE", "virtual_time", "--timeout", 600],
                UNIT_TEST_CPU_COUNT,
                UNIT_TEST_COST,
            ),
            self._make_task(
                "virtual-time tests",
                [*command, "-j", job_count, "-L", "virtual_time", "--timeout", 3600],
                job_count,
                VIRTUAL_TIME_TEST_COST,
            ),
        ]

    def make_pytest_tasks(
        self, selection: Sequence[str], marker_filter: str, is_sharing: bool
    ) -> Iterator[Task]:
        min_cpu_counts = {}
        for test_id, test in self._list_tests(selection, marker_filter).items():
            if (
                not is_sharing
                or test.uses_threads
                or choose_sanitizer_preset(test_id) == self.preset
            ):
                min_cpu_counts[test_id] = test.min_cpu_count
            else:
                self._omitted_ids.add(test_id)
        batches: list[list[str]] = []
        short_tests = []
        for test_id, min_cpu_count in min_cpu_counts.items():
            if self._costs.is_long(test_id) or min_cpu_count > MIN_BATCH_CPU_COUNT:
                batches.append([test_id])
            else:
                short_tests.append(test_id)
                min_cpu_counts[test_id] = MIN_BATCH_CPU_COUNT
        for file_name, group in itertools.groupby(sorted(short_tests), get_file_name):
            test_ids = list(group)
            duration_s = len(test_ids) * self._costs.get_cost(file_name).duration_s
            size = -(-len(test_ids) // (int(duration_s / MAX_BATCH_DURATION_S) + 1))
            batches += [test_ids[index : index + size] for index in range(0, len(test_ids), size)]
        for test_ids in batches:
            cost = self._costs.get_cost(test_ids[0])
            task = self._make_task(
                test_ids[0] + (f" and {len(test_ids) - 1} more" if test_ids[1:] else ""),
                [],
                min_cpu_counts[test_ids[0]],
                Cost(cost.duration_s * len(test_ids), cost.load),
            )
            task.command = [
                *(*PYTEST_COMMAND, "--quiet", "-rfEsX", *test_ids),
                f"--duration-file={task.log_path.with_suffix('.durations')}",
                f"--basetemp={self._temporary_directory}/{self.preset[0]}{task.log_path.stem}",
            ]
            yield task

    def add_measurements(self, result: Result) -> None:
        path = result.task.log_path.with_suffix(".durations")
        if path.parent == self._log_directory and path.exists():
            for line in path.read_text().splitlines():
                duration_s, test_id = line.split(" ", 1)
                load = result.cpu_time_s / result.duration_s
                self._measured_costs[test_id] = Cost(float(duration_s), load)

    def write_costs(self) -> None:
        self._costs.write_measurements(self._measured_costs, self._omitted_ids)

    def _list_tests(self, selection: Sequence[str], marker_filter: str) -> dict[str, ListedTest]:
        if self._has_sanitizers:
            marker_filter += " and not release_only"
        path = self._log_directory / "tests.json"
        options = ("--collect-only", "-m", marker_filter, f"--list-file={path}", *selection)
        collection = subprocess.run(
            [*PYTEST_COMMAND, *options],
            env=self._environment,
            capture_output=True,
            text=True,
            check=False,
        )
        if collection.returncode not in (0, 5):  # 5: no test is selected
            sys.exit(collection.stdout + collection.stderr)
        return {test_id: ListedTest(**row) for test_id, row in json.loads(path.read_text()).items()}

    def _make_task(
        self, name: str, command: Sequence[object], min_cpu_count: int, cost: Cost
    ) -> Task:
        log_path = self._log_directory / f"{next(self._task_indexes)}.log"
        name = f"{self.preset}: {name}"
        return Task(name, command, self._environment, log_path, min_cpu_count, cost)


def report_result(result: Result) -> list[str]:
    """Prints the result, and returns its lines for the summary."""
    log = result.task.log_path.read_text(errors="replace")
    outcome = "passed" if result.exit_status == 0 else "FAILED"
    usage = (
        f"{result.duration_s:.0f} s, {result.cpu_time_s:.0f} s of CPU time, {result.cpu_count} CPUs"
    )
    line = f"{outcome} {result.task.name} ({usage}, slowdown {result.slowdown:.1f})"
    print(log + line if result.exit_status != 0 else line, flush=True)
    details = re.findall(r"^(?:FAILED|ERROR|SKIPPED|XPASS) .*|^\t *\d+ - .*", log, re.MULTILINE)
    return ([line] if result.exit_status != 0 else []) + [f"  {text}" for text in details]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job-count", type=int, default=1, help="see tools/get-job-count")
    parser.add_argument("--known-issues", action="store_true", help="run the expected failures")
    parser.add_argument("--record", action="store_true", help="update tests/costs")
    parser.add_argument(
        "--select",
        type=str.split,
        metavar="'ARGUMENT...'",
        help="run only the tests that these arguments of pytest select",
    )
    parser.add_argument("build_directories", type=Path, nargs="+")
    return parser.parse_args()


def run_tests(arguments: argparse.Namespace, builds: Sequence[Build]) -> bool:
    marker_filter = "known_issue" if arguments.known_issues else "not known_issue"
    tasks: list[Task] = []
    has_sharing_presets = {build.preset for build in builds} >= set(SHARING_PRESETS)
    for build in builds:
        is_sharing = has_sharing_presets and build.preset in SHARING_PRESETS
        tasks += build.make_pytest_tasks(arguments.select or ["tests"], marker_filter, is_sharing)
        if not arguments.known_issues and not arguments.select:
            tasks += build.make_ctest_tasks(arguments.job_count)
    start_time = time.monotonic()
    summary_lines = []
    slowdowns = [1.0]
    failure_count = 0
    for result in CpuScheduler(list(os.sched_getaffinity(0))).run_tasks(tasks):
        summary_lines += report_result(result)
        slowdowns.append(result.slowdown)
        failure_count += result.exit_status != 0
        for build in builds:
            build.add_measurements(result)
    for build in builds:
        if arguments.record:
            build.write_costs()
        for path in sorted(build.report_directory.iterdir()):
            lines = path.read_text(errors="replace").splitlines()[:REPORT_LINE_COUNT]
            print(f"Sanitizer report {path}:", *lines, sep="\n")
            summary_lines.append(f"FAILED: sanitizer report {path}")
            failure_count += 1
    summary_lines.sort(key=lambda line: "SKIPPED" not in line)  # A log's last lines name failures.
    print("\nSummary", *summary_lines, sep="\n")
    print(f"Slowdown: median {median(slowdowns):.1f}, maximum {max(slowdowns):.1f}")
    print(f"{len(tasks)} tasks, {failure_count} failures, {time.monotonic() - start_time:.0f} s")
    return bool(tasks) and failure_count == 0


def main() -> int:
    arguments = parse_arguments()
    temporary_directory = Path(tempfile.mkdtemp(prefix="tests-"))
    builds = [Build(directory, temporary_directory) for directory in arguments.build_directories]
    os.chdir(PROJECT_DIRECTORY)
    if not run_tests(arguments, builds):
        print(f"The tests' files are in {temporary_directory}")
        return 1
    shutil.rmtree(temporary_directory, ignore_errors=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
