#!/usr/bin/env python3
"""Time repeated cold launches of `banyan-bench wireup`, or of the same job over PMI-1 or PMIx.

    bench/wireup.py --pattern table --launches 5 -- --local-nodes 16 --ppn 64
    bench/wireup.py --client pmix --pattern sparse -- --local-nodes 16 --ppn 64
    bench/wireup.py --build old=../old/build --build new=build \\
        --build-options 'old=--agent-port 7001' --build-options 'new=--agent-port 7002' \\
        -- --spawn agent --key-file key --hostfile hosts --ppn 64

Options after `--` go to `banyan run`. A launch's time is the report's phase fence_2_entered: from
the launcher's start until it learns that the last rank has verified its reads. Every launch has a
fresh seed, builds alternate, and no launch is discarded or retried. The exit status is 1 if a
launch failed.
"""

import argparse
import collections
import dataclasses
import json
import re
import secrets
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PATTERNS = ("sparse", "table", "all")
# With --fence-count the reads end at a later fence. A report names four fences.
RESULT_PHASES = ("fence_4_entered", "fence_3_entered", "fence_2_entered")
MAX_STDERR_LINE_COUNT = 8


@dataclasses.dataclass
class Build:
    name: str
    directory: Path
    launcher_options: list[str] = dataclasses.field(default_factory=list)


@dataclasses.dataclass
class Launch:
    build: str
    pattern: str
    seed: int
    start_time_s: float = 0.0  # since the epoch
    wall_time_s: float = 0.0
    phases_s: dict[str, float] = dataclasses.field(default_factory=dict)
    result_s: float | None = None
    report: object = None
    error: str | None = None


@dataclasses.dataclass
class Summary:
    """The times cover successful launches and are None if there was none."""

    build: str
    pattern: str
    launch_count: int
    failed_count: int
    median_s: float | None
    worst_s: float | None
    median_wall_time_s: float | None
    median_phases_s: dict[str, float]


def parse_assignment(text: str) -> tuple[str, str]:
    name, separator, value = text.partition("=")
    if not name or not separator:
        raise argparse.ArgumentTypeError(f"expected NAME=VALUE, not {text!r}")
    return name, value


def parse_arguments() -> tuple[argparse.Namespace, list[Build]]:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--pattern",
        action="append",
        help="a pattern of banyan-bench and its options, such as 'scattered --read-count 64'; "
        "repeatable; default: sparse, table and all",
    )
    parser.add_argument(
        "--client",
        default="banyan",
        help="pmi1, pmix or another NAME runs peers/workload-NAME of the target peer-comparison, "
        "which has the default patterns and value size only; default: banyan",
    )
    parser.add_argument("--launches", type=int, default=5, help="per build and pattern; default: 5")
    parser.add_argument("--value-size", type=int, default=2048, help="bytes; default: 2048")
    parser.add_argument(
        "--timeout",
        type=float,
        default=60.0,
        help="seconds after which a launch is killed and counts as failed; default: 60",
    )
    parser.add_argument(
        "--pause",
        type=float,
        default=5.0,
        help="idle seconds before each launch, so that none finds the caches, network paths and "
        "memory of the previous one warm; default: 5",
    )
    parser.add_argument(
        "--build",
        type=parse_assignment,
        action="append",
        metavar="NAME=DIRECTORY",
        help="a directory with bin/banyan and bin/banyan-bench; repeatable; default: build",
    )
    parser.add_argument(
        "--build-options",
        type=parse_assignment,
        action="append",
        default=[],
        metavar="NAME=OPTIONS",
        help="additional launcher options for one build; repeatable",
    )
    parser.add_argument("--json", type=Path, metavar="FILE", help="write summaries and launches")
    parser.add_argument("launcher_options", nargs="*", metavar="LAUNCHER_OPTION")
    arguments = parser.parse_args()
    if arguments.launches < 1:
        parser.error("--launches must be at least 1")
    if arguments.pause < 0:
        parser.error("--pause must not be negative")

    if arguments.client != "banyan" and arguments.value_size != parser.get_default("value_size"):
        parser.error(f"--client {arguments.client} cannot change --value-size")

    assignments = arguments.build or [("build", Path(__file__).parent.parent / "build")]
    builds = {name: Build(name, Path(directory).resolve()) for name, directory in assignments}
    if len(builds) != len(assignments):
        parser.error("--build names must be distinct")
    for build in builds.values():
        if not (build.directory / "bin/banyan").is_file():
            parser.error(f"{build.directory}/bin/banyan does not exist")
    for name, options in arguments.build_options:
        if name not in builds:
            parser.error(f"--build-options names the unknown build {name!r}")
        builds[name].launcher_options += shlex.split(options)
    return arguments, list(builds.values())


def print_distinct_lines(path: Path) -> None:
    """Prints one of each group of lines that differ only in numbers, the launcher's lines first."""
    groups = collections.defaultdict(list)
    for line in path.read_text(errors="replace").splitlines():
        groups[re.sub(r"\d+", "0", line)].append(line)
    ordered_groups = sorted(groups.values(), key=lambda lines: not lines[0].startswith("banyan:"))
    for first_line, *similar_lines in ordered_groups[:MAX_STDERR_LINE_COUNT]:
        suffix = f" (and {len(similar_lines)} similar lines)" if similar_lines else ""
        print(first_line + suffix, file=sys.stderr)
    if omitted_count := sum(map(len, ordered_groups[MAX_STDERR_LINE_COUNT:])):
        print(f"({omitted_count} more lines)", file=sys.stderr)


def make_rank_command(build: Build, launch: Launch, arguments: argparse.Namespace) -> list[str]:
    if arguments.client != "banyan":
        program = build.directory / f"peers/workload-{arguments.client}"
        return [str(program), launch.pattern, str(launch.seed)]
    return [
        *(str(build.directory / "bin/banyan-bench"), "wireup", "--pattern"),
        *shlex.split(launch.pattern),
        *("--value-size", str(arguments.value_size), "--seed", str(launch.seed)),
    ]


def find_result_s(phases_s: dict[str, float]) -> float | None:
    return next((phases_s[phase] for phase in RESULT_PHASES if phase in phases_s), None)


def run_launch(build: Build, pattern: str, arguments: argparse.Namespace) -> Launch:
    launch = Launch(build.name, pattern, seed=secrets.randbits(53))  # exact in any JSON parser
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory) / "report.json"
        stderr_path = Path(directory) / "stderr"
        command = [
            *(str(build.directory / "bin/banyan"), "run", "--report", str(report_path)),
            *arguments.launcher_options,
            *build.launcher_options,
            "--",
            *make_rank_command(build, launch, arguments),
        ]
        time.sleep(arguments.pause)
        launch.start_time_s = time.time()
        start_time_s = time.monotonic()
        try:
            with stderr_path.open("w") as stderr:
                subprocess.run(
                    command,
                    stdin=subprocess.DEVNULL,
                    stderr=stderr,
                    timeout=arguments.timeout,
                    check=True,
                )
        except subprocess.TimeoutExpired:
            launch.error = f"timeout after {arguments.timeout:g} s"
        except subprocess.CalledProcessError as error:
            launch.error = f"exit status {error.returncode}"
        launch.wall_time_s = time.monotonic() - start_time_s
        print_distinct_lines(stderr_path)
        if launch.error is None:
            report = json.loads(report_path.read_text())
            launch.report = report
            launch.phases_s = report["phases"]
            launch.result_s = find_result_s(launch.phases_s)
            if launch.result_s is None:
                launch.error = f"the report has no phase {RESULT_PHASES[-1]}"
    if launch.error is not None:
        print(f"{build.name} {pattern}, seed {launch.seed}: {launch.error}", file=sys.stderr)
    return launch


def summarize_launches(launches: list[Launch]) -> Summary:
    successes = [launch for launch in launches if launch.error is None]
    phase_times_s: dict[str, list[float]] = {}
    for launch in successes:
        for phase, time_s in launch.phases_s.items():
            phase_times_s.setdefault(phase, []).append(time_s)
    medians_s = {phase: statistics.median(times_s) for phase, times_s in phase_times_s.items()}
    wall_times_s = [launch.wall_time_s for launch in successes]
    return Summary(
        build=launches[0].build,
        pattern=launches[0].pattern,
        launch_count=len(launches),
        failed_count=len(launches) - len(successes),
        median_s=find_result_s(medians_s),
        worst_s=max((launch.result_s or 0.0 for launch in successes), default=None),
        median_wall_time_s=statistics.median(wall_times_s) if successes else None,
        median_phases_s=dict(sorted(medians_s.items(), key=lambda item: item[1])),
    )


def print_summary(summary: Summary) -> None:
    line = f"{summary.build} {summary.pattern}: "
    if summary.median_s is not None:
        line += f"median {summary.median_s:.3f} s, worst {summary.worst_s:.3f} s, "
    print(f"{line}{summary.failed_count} of {summary.launch_count} failed")
    for phase, time_s in summary.median_phases_s.items():
        print(f"  {phase:<20}{time_s:8.3f} s")
    if summary.median_wall_time_s is not None:
        print(f"  {'launcher exit':<20}{summary.median_wall_time_s:8.3f} s")
    sys.stdout.flush()


def main() -> int:
    arguments, builds = parse_arguments()
    all_launches: list[Launch] = []
    summaries: list[Summary] = []
    for pattern in arguments.pattern or PATTERNS:
        launches = [run_launch(build, pattern, arguments) for build in builds * arguments.launches]
        all_launches += launches
        for build_index in range(len(builds)):
            summaries.append(summarize_launches(launches[build_index :: len(builds)]))
            print_summary(summaries[-1])
    if arguments.json is not None:
        results = {
            "arguments": sys.argv[1:],
            "summaries": [dataclasses.asdict(summary) for summary in summaries],
            "launches": [dataclasses.asdict(launch) for launch in all_launches],
        }
        arguments.json.write_text(json.dumps(results, indent=2) + "\n")
    return 1 if any(summary.failed_count for summary in summaries) else 0


if __name__ == "__main__":
    sys.exit(main())
