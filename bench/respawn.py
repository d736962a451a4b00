#!/usr/bin/python3
"""Measures the time from a failure until examples/respawn.c has completed a step at full size.

Each trial is a fresh job with one rank per local node and one spare node, in a private network
namespace. Prints one JSON object per trial. The failures:

    rank        SIGKILL for a rank
    crash       SIGKILL for a daemon, whose watchdog kills the rank
    power-loss  SIGSTOP for all processes of a node, so that no connection closes
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path

import psutil

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent
TIME_LIMIT_S = 120
ISOLATION_PREFIX = [
    *("unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"),
    *("sh", "-c", 'ip link set lo up; mount -t tmpfs tmpfs /dev/shm; "$@"; exit', "sh"),
]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("failures", choices=["rank", "crash", "power-loss"], nargs="+")
    parser.add_argument("--build-directory", type=Path, default=PROJECT_DIRECTORY / "build")
    parser.add_argument("--openmpi5", type=Path, default=PROJECT_DIRECTORY / "build-mpi/openmpi5")
    parser.add_argument("--nodes", type=int, default=256)
    parser.add_argument("--trials", type=int, default=3)
    return parser.parse_args()


def compile_example(prefix: Path, directory: Path) -> Path:
    program = directory / "respawn"
    libraries = prefix.resolve() / "lib"
    options = [f"-I{prefix}/include", f"-L{libraries}", f"-Wl,-rpath,{libraries}", "-lmpi"]
    source = PROJECT_DIRECTORY / "examples/respawn.c"
    subprocess.run(["cc", "-O2", source, *options, "-o", program], check=True)
    return program


def inject_failure(failure: str, rank: psutil.Process) -> None:
    daemon = psutil.Process(rank.ppid())
    if failure == "power-loss":
        for process in (psutil.Process(daemon.ppid()), daemon, *daemon.children()):
            process.suspend()
    else:
        (rank if failure == "rank" else daemon).kill()


def run_trial(failure: str, program: Path, arguments: argparse.Namespace) -> float:
    """Returns the recovery time in seconds."""
    rank_count = arguments.nodes
    command = [
        *(arguments.build_directory / "bin/banyan", "run", "--with-ft=ulfm", "--ppn=1"),
        *(f"--local-nodes={rank_count + 1}", "--spare-nodes=1", f"--time-limit={TIME_LIMIT_S}"),
        # Emulated nodes share the cores, and reach each other as real ones do.
        *("--mca=mpi_yield_when_idle=1", "--mca=btl=self,tcp", "--mca=btl_tcp_if_include=lo"),
        *(program, str(10**9)),
    ]
    expected_text = f"{rank_count} ranks add up to {sum(range(rank_count))}\n"
    with subprocess.Popen([*ISOLATION_PREFIX, *command], stdout=subprocess.PIPE, text=True) as job:

        def wait_for_full_size() -> None:
            assert job.stdout is not None
            if not (line := job.stdout.readline()).endswith(expected_text):
                raise RuntimeError(f"expected {expected_text!r} on stdout, found {line!r}")

        try:
            wait_for_full_size()
            processes = psutil.Process(job.pid).children(recursive=True)
            failing_rank = random.choice(
                [rank for rank in processes if rank.name() == program.name]
            )
            time.sleep(random.uniform(2, 3))  # a random phase of the heartbeat round
            failure_time_s = time.monotonic()
            inject_failure(failure, failing_rank)
            wait_for_full_size()
            return time.monotonic() - failure_time_s
        finally:
            job.kill()


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as directory:
        os.environ["TMPDIR"] = directory
        program = compile_example(arguments.openmpi5, Path(directory))
        for _ in range(arguments.trials):
            for failure in arguments.failures:
                time_s = round(run_trial(failure, program, arguments), 3)
                print(json.dumps({"failure": failure, "recovery_time_s": time_s}), flush=True)


if __name__ == "__main__":
    main()
