"""The MPI libraries under test, and jobs whose MPI traffic stays in a private network namespace.

BANYAN_TEST_MPI_COMPILERS adds libraries to Debian's, as NAME=COMMAND;... The name of a library
that uses PMIx must start with `openmpi`.
"""

import os
import shlex
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.job import Job, Result
from harness.network import Namespace
from harness.paths import BANYAN, PROJECT_DIRECTORY
from harness.runner import Runner

SOURCE_DIRECTORY = PROJECT_DIRECTORY / "tests/system/programs/mpi"
DEBIAN_LIBRARIES = ("mpich", "openmpi")
COMPILERS = {name: f"mpicc.{name}" for name in DEBIAN_LIBRARIES} | dict(
    entry.split("=", 1) for entry in os.getenv("BANYAN_TEST_MPI_COMPILERS", "").split(";") if entry
)


def compile_program(compiler: str, source_name: str, directory: Path, *options: str) -> Path:
    program = directory / Path(source_name).stem
    executable, *arguments = shlex.split(compiler)
    source = SOURCE_DIRECTORY / source_name
    subprocess.run([executable, source, *arguments, *options, "-o", program], check=True)
    return program


def describe_ranks(nodes: Sequence[Sequence[int]], applications: Sequence[int] = ()) -> list[str]:
    """Returns the sorted output of the `describe` scenario, given each node's ranks."""
    size = sum(len(ranks) for ranks in nodes)
    return sorted(
        f"rank={rank} size={size} sum={sum(range(size))} node_size={len(ranks)} "
        f"node_sum={sum(ranks)} application={applications[rank] if applications else 0}"
        for ranks in nodes
        for rank in ranks
    )


class MpiSandbox:
    """Namespaces with only a loopback interface, and an empty /dev/shm and TMPDIR."""

    def __init__(self, runner: Runner, temporary_directory: Path) -> None:
        self._runner = runner
        self._temporary_directory = temporary_directory
        self._namespace = Namespace(["unshare", "--map-root-user", "--net", "--mount"], "127.0.0.1")
        self._namespace.prefix.append("--mount")
        self._namespace.run_script("mount -t tmpfs tmpfs /dev/shm; mount -t sysfs sysfs /sys")

    def make_runner_options(self, **variables: str) -> dict[str, Any]:
        """Returns the options of Runner.start_command that run a command in the sandbox."""
        defaults = {"TMPDIR": str(self._temporary_directory)}
        return {"prefix": self._namespace.prefix, "environment": defaults | variables}

    def start_job(self, *arguments: object, banyan: Path = BANYAN, **variables: str) -> Job:
        options = self.make_runner_options(**variables)
        return self._runner.start_command(banyan, "run", *arguments, **options)

    def run_job(self, *arguments: object, **options: Any) -> Result:
        return self.start_job(*arguments, **options).wait_for_exit()

    def list_files(self) -> list[Path]:
        shared_memory = Path(f"/proc/{self._namespace.pid}/root/dev/shm")
        return [*shared_memory.iterdir(), *self._temporary_directory.iterdir()]

    def close(self) -> None:
        self._namespace.close()
