"""The MPI libraries under test, and jobs whose MPI traffic stays in a private network namespace.

BANYAN_TEST_MPI_COMPILERS adds further libraries, as NAME=COMMAND;... The name of a library
that uses PMIx must start with `openmpi`. BANYAN_TEST_PMIX_CLIENT=system makes that the default
of --pmix-client.
"""

import contextlib
import os
import platform
import shlex
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import psutil

from harness.job import Job, Result
from harness.network import Namespace
from harness.paths import BANYAN, PROJECT_DIRECTORY
from harness.runner import Runner

SOURCE_DIRECTORY = PROJECT_DIRECTORY / "tests/system/programs/mpi"
DEBIAN_LIBRARIES = ("mpich", "openmpi")
CONDA_DIRECTORY = PROJECT_DIRECTORY / "build-mpi"
# Each library, and the one whose mpi.h it is compiled with.
CONDA_LIBRARIES = {"openmpi4": "openmpi4", "openmpi5": "openmpi5", "mpich5": "mpich5"}
if platform.machine() == "x86_64":
    CONDA_LIBRARIES["intel"] = "mpich5"


def make_conda_compiler(name: str) -> str:
    """conda-forge's mpicc needs its own C compiler."""
    headers = CONDA_DIRECTORY / CONDA_LIBRARIES[name] / "include"
    libraries = CONDA_DIRECTORY / name / "lib"
    return shlex.join(["cc", f"-I{headers}", f"-L{libraries}", f"-Wl,-rpath,{libraries}", "-lmpi"])


# Every test of a real MPI program runs with these.
COMPILERS = {name: f"mpicc.{name}" for name in DEBIAN_LIBRARIES} | dict(
    entry.split("=", 1) for entry in os.getenv("BANYAN_TEST_MPI_COMPILERS", "").split(";") if entry
)
# The tests of what differs between libraries run with these.
ALL_COMPILERS = {name: make_conda_compiler(name) for name in CONDA_LIBRARIES} | COMPILERS


def compile_program(compiler: str, source_name: str, directory: Path, *options: str) -> Path:
    program = directory / Path(source_name).stem
    executable, *arguments = shlex.split(compiler)
    source = SOURCE_DIRECTORY / source_name
    subprocess.run([executable, source, *arguments, *options, "-o", program], check=True)
    return program


def compile_source(text: str, path: Path, *options: object) -> Path:
    command = ["cc", "-x", "c", "-", "-x", "none", *map(str, options), "-o", str(path)]
    subprocess.run(command, input=text, text=True, check=True)
    return path


def describe_ranks(nodes: Sequence[Sequence[int]], applications: Sequence[int] = ()) -> list[str]:
    """Returns the sorted output of the `describe` scenario, given each node's ranks."""
    size = sum(len(ranks) for ranks in nodes)
    return sorted(
        f"rank={rank} size={size} sum={sum(range(size))} node_size={len(ranks)} "
        f"node_sum={sum(ranks)} application={applications[rank] if applications else 0}"
        for ranks in nodes
        for rank in ranks
    )


def find_helpers(job: Job) -> list[psutil.Process]:
    helpers = []
    for process in job.find_processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.name() == "banyan-pmix":
                helpers.append(process)
    return helpers


def make_topology_variables(has_one_socket: bool) -> dict[str, str]:
    """Makes hwloc see one socket with all CPUs, or a socket per CPU. Each is one NUMA node."""
    cpu_count = max(os.sched_getaffinity(0)) + 1
    socket_count, core_count = (1, cpu_count) if has_one_socket else (cpu_count, 1)
    topology = f"package:{socket_count} [numa] l3:1 core:{core_count} pu:1"
    return {"HWLOC_SYNTHETIC": topology, "HWLOC_THISSYSTEM": "1"}


class MpiSandbox:
    """Namespaces with only a loopback interface, and an empty /dev/shm and TMPDIR."""

    def __init__(self, runner: Runner, temporary_directory: Path) -> None:
        self._runner = runner
        self._temporary_directory = temporary_directory
        self.pmix_client = os.getenv("BANYAN_TEST_PMIX_CLIENT", "auto")
        self._namespace = Namespace(["unshare", "--map-root-user", "--net", "--mount"], "127.0.0.1")
        self._namespace.prefix.append("--mount")
        self._namespace.run_script("mount -t tmpfs tmpfs /dev/shm; mount -t sysfs sysfs /sys")

    def make_runner_options(self, **variables: str) -> dict[str, Any]:
        """Returns the options of Runner.start_command that run a command in the sandbox."""
        defaults = {"TMPDIR": str(self._temporary_directory)}
        return {"prefix": self._namespace.prefix, "environment": defaults | variables}

    def start_job(self, *arguments: object, banyan: Path = BANYAN, **variables: str) -> Job:
        options = self.make_runner_options(**variables)
        client_option = f"--pmix-client={self.pmix_client}"
        return self._runner.start_command(banyan, "run", client_option, *arguments, **options)

    def run_job(self, *arguments: object, **options: Any) -> Result:
        return self.start_job(*arguments, **options).wait_for_exit()

    def list_files(self) -> list[Path]:
        shared_memory = Path(f"/proc/{self._namespace.pid}/root/dev/shm")
        return [*shared_memory.iterdir(), *self._temporary_directory.iterdir()]

    def close(self) -> None:
        self._namespace.close()
