#!/usr/bin/python3
"""Records what PMIx, PMI-1 and MPI programs and the queue's clients get while nodes fail, and
prints a verdict per promise. Needs root. Each run has CPUs and namespaces of its own."""

import argparse
import collections
import itertools
import json
import os
import queue
import random
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fence_scenarios
import mpi_scenarios
import queue_scenarios
from feature_run import Run

SOURCE_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SOURCE_DIRECTORY.parents[1] / "system"))
from harness.mpi import ALL_COMPILERS  # noqa: E402

SCENARIOS = {
    "fences": fence_scenarios.run_fences,
    "spawns": mpi_scenarios.run_spawns,
    "concurrent_spawns": mpi_scenarios.run_concurrent_spawns,
    "failing_spawn": mpi_scenarios.run_failing_spawn,
    "connections": mpi_scenarios.run_connections,
    "queue": queue_scenarios.run_queue,
    "interrupted_joins": queue_scenarios.run_interrupted_joins,
    "interrupted_resumes": queue_scenarios.run_interrupted_resumes,
    "index_limit": queue_scenarios.run_index_limit,
}
DYNAMIC_LIBRARIES = ("openmpi", "openmpi4", "openmpi5", "mpich5", "intel")
ISOLATION_PREFIX = (
    *(
        "unshare",
        "--net",
        "--pid",
        "--mount",
        "--fork",
        "--mount-proc",
        "--kill-child",
        "bash",
        "-c",
    ),
    "ip link set lo up && mount -t tmpfs tmpfs /dev/shm && mount -t sysfs sysfs /sys && "
    '"$@"; exit $?',
    "bash",
)
MPI_VARIABLES = {
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_btl": "^smcuda,openib,ofi,uct",
    "OMPI_MCA_osc": "^ucx",
    "OMPI_MCA_coll": "^ucc",
    "MPIR_CVAR_CH4_NETMOD": "ofi",
    "FI_PROVIDER": "tcp",
    "FI_TCP_IFACE": "lo",
    "UCX_NET_DEVICES": "lo",
}


def list_cases(generator: random.Random):
    """Yields the names of runs without end: a scenario and its arguments, separated by colons."""
    failing_spawns = [
        f"failing_spawn:{library}:{policy}:{failure}:{rank}"
        for library in DYNAMIC_LIBRARIES
        for policy in ("auto", "tolerate", *(["ulfm"] if library == "openmpi5" else []))
        for failure in mpi_scenarios.CHILD_FAILURES
        for rank in (("0",) if failure.startswith("requester") else ("0", "1", "all"))
    ]
    generator.shuffle(failing_spawns)
    failing_spawn_cycle = itertools.cycle(failing_spawns)
    while True:
        yield from ("queue", "fences:auto", "fences:auto", "fences:system", "fences:pmi1")
        yield from (*2 * ["concurrent_spawns"], "interrupted_joins", "interrupted_resumes")
        for library in DYNAMIC_LIBRARIES:
            yield from (f"spawns:{library}", f"connections:{library}")
        yield from itertools.islice(failing_spawn_cycle, 20)


def build_programs(build_directory: Path, directory: Path) -> None:
    prefix = directory / "prefix"
    subprocess.run(
        ["cmake", "--install", build_directory, "--prefix", prefix],
        stdout=subprocess.DEVNULL,
        check=True,
    )
    pmix_options = subprocess.check_output(
        ["pkg-config", "--cflags", "--libs", "pmix"], text=True
    ).split()
    options = [
        f"-I{prefix}/include",
        *pmix_options,
        prefix / "lib/banyan/libpmi.so.0",
        f"-Wl,-rpath,{prefix}/lib/banyan",
    ]
    subprocess.run(
        ["cc", SOURCE_DIRECTORY / "fence_load.c", *options, "-o", directory / "fence_load"],
        check=True,
    )
    for library, compiler in ALL_COMPILERS.items():
        (directory / library).mkdir()
        executable, *options = shlex.split(compiler)
        subprocess.run(
            [
                executable,
                SOURCE_DIRECTORY / "mpi_load.c",
                *options,
                "-o",
                directory / library / "mpi_load",
            ],
            check=True,
        )


def run_scenario(case: str, seed: str, directory: Path) -> None:
    """Runs within the namespaces, and writes result.json to the working directory."""
    run = Run(directory / "prefix", directory, seed)
    scenario, *arguments = case.split(":")
    try:
        SCENARIOS[scenario](run, *arguments)
        run.check_promise("run.completes", True, "")
    except Exception as error:
        traceback.print_exc()
        run.check_promise("run.completes", False, repr(error))
    Path("result.json").write_text(
        json.dumps([run.check_counts, run.worst_delays_s, run.violations])
    )


def run_isolated(case: str, seed: str, directory: Path, cpus: str, timeout_s: float) -> list:
    run_directory = Path(
        tempfile.mkdtemp(prefix=re.sub(r"\W", "-", f"{case}-{seed}-"), dir=directory)
    )
    command = [
        "taskset",
        "-c",
        cpus,
        *ISOLATION_PREFIX,
        "timeout",
        "-s",
        "KILL",
        "--foreground",
        str(timeout_s),
    ]
    command += [sys.executable, __file__, "--inner", "--seed", seed, "--directory", directory, case]
    start_time = time.monotonic()
    with (run_directory / "log").open("w") as log_file:
        environment = (
            os.environ | MPI_VARIABLES | {"TMPDIR": "/dev/shm", "PYTHONDONTWRITEBYTECODE": "1"}
        )
        subprocess.call(
            command, cwd=run_directory, env=environment, stdout=log_file, stderr=log_file
        )
    result_path = run_directory / "result.json"
    result = [{"run.completes": 1}, {}, [["run.completes", f"no result within {timeout_s} s"]]]
    if result_path.exists():
        result = json.loads(result_path.read_text())
    duration_s = time.monotonic() - start_time
    lines = [f"{'FAIL' if result[2] else 'ok  '} --seed {seed} {case} ({duration_s:.0f} s)"]
    if result[2]:
        lines += [
            f"       {run_directory}",
            *(f"       {promise}: {detail}" for promise, detail in dict(result[2]).items()),
        ]
    elif "KEEP_RECORDS" not in os.environ:
        shutil.rmtree(run_directory)
    print("\n".join(lines), flush=True)
    return result


def print_verdicts(results: list[list]) -> bool:
    check_counts = sum(
        (collections.Counter(result[0]) for result in results), collections.Counter()
    )
    violation_counts = collections.Counter(
        promise for result in results for promise, _ in result[2]
    )
    for promise, count in sorted(check_counts.items()):
        delays_s = [result[1][promise] for result in results if promise in result[1]]
        verdict = "VIOLATED" if violation_counts[promise] else "kept"
        suffix = f" worst {max(delays_s):.1f} s" if delays_s else ""
        print(f"{verdict:9}{promise:40}{violation_counts[promise]:6} of {count:<8}{suffix}")
    print(f"{len(results)} runs, {sum(bool(result[2]) for result in results)} with a violation")
    return not violation_counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "cases", nargs="*", help="such as fences:auto:2000 or index_limit; default: a mix"
    )
    parser.add_argument(
        "--seed", default=str(random.randrange(10**9)), help="that of the first run"
    )
    parser.add_argument(
        "--duration-s", type=float, default=120, help="until the mix starts no further run"
    )
    parser.add_argument("--timeout-s", type=float, default=180, help="of each run")
    parser.add_argument("--cpus-per-run", type=int, default=2)
    parser.add_argument("--runs-per-cpu-group", type=int, default=1)
    parser.add_argument(
        "--build-directory", type=Path, default=SOURCE_DIRECTORY.parents[2] / "build"
    )
    parser.add_argument(
        "--directory", type=Path, help="for the programs, and the records of failed runs"
    )
    parser.add_argument("--inner", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inner:
        run_scenario(options.cases[0], options.seed, options.directory)
        return 0
    directory = (options.directory or Path(tempfile.mkdtemp(prefix="banyan-features-"))).resolve()
    directory.mkdir(exist_ok=True, parents=True)
    if not (directory / "prefix").exists():
        build_programs(options.build_directory, directory)
    cpus = sorted(os.sched_getaffinity(0))
    cpu_groups = [
        ",".join(map(str, cpus[first : first + options.cpus_per_run]))
        for first in range(0, max(1, len(cpus) - options.cpus_per_run + 1), options.cpus_per_run)
    ] * options.runs_per_cpu_group
    pending_runs: queue.SimpleQueue[tuple[int, str]] = queue.SimpleQueue()
    cases = options.cases or itertools.islice(list_cases(random.Random(options.seed)), 10000)
    for seed_and_case in enumerate(cases, int(options.seed)):
        pending_runs.put(seed_and_case)
    end_time = time.monotonic() + (float("inf") if options.cases else options.duration_s)

    def run_cases(cpu_group: str) -> list[list]:
        results = []
        while time.monotonic() < end_time:
            try:
                seed, case = pending_runs.get_nowait()
            except queue.Empty:
                break
            results.append(run_isolated(case, str(seed), directory, cpu_group, options.timeout_s))
        return results

    with ThreadPoolExecutor(len(cpu_groups)) as executor:
        results = [
            result
            for group_results in executor.map(run_cases, cpu_groups)
            for result in group_results
        ]
    return 0 if print_verdicts(results) else 1


if __name__ == "__main__":
    sys.exit(main())
