#!/usr/bin/env python3
"""Time the same job under banyan, Hydra, ORTE and PRRTE, on nodes emulated on this machine.

    apt-get install iproute2 pkgconf mpich libmpich-dev openmpi-bin libopenmpi-dev
    micromamba create -p ~/mpich5 -c conda-forge 'mpich>=5'          # optional
    micromamba create -p ~/openmpi5 -c conda-forge 'openmpi>=5'      # optional
    make && cmake build && cmake --build build --target peer-comparison
    bench/compare_peers.py --mpich5 ~/mpich5 --openmpi5 ~/openmpi5 localx1:true 16x16 64x16:all

A job is NODESxPPN[:WORKLOAD]. Nodes are reached through a mock ssh with 50 ms of latency, whose
logins overlap; NODES may be `local` for one node without ssh. The workloads:

    sparse   put 2,048 bytes, fence, verify 32 peers, fence (the default)
    all      the same, but verify every peer
    barriers sparse, then 20 fences without data; the time is the mean of one such fence
    true     /bin/true
    mpi      MPI_Init and MPI_Finalize with each launcher's own MPI library; banyan-mpich4,
             banyan-mpich5, banyan-openmpi4 and banyan-openmpi5 are compared with that launcher
    spawn    likewise, but one rank spawns all others; the time runs from its MPI_Comm_spawn to
             the result of a reduction over them
    program  the command of --program or --launcher-program

Other times cover the whole command; `wireup` ends when the last rank has verified its values.
`MPI` runs from the first rank's call of MPI_Init to the last rank's return from MPI_Finalize.
`last exit` includes the emulated remote processes that outlive the launcher.

Launchers alternate, every run has a fresh seed and private namespaces with only loopback addresses,
and no run is discarded. A `-direct` launcher fetches PMIx values on demand. All nodes share this
machine's cores, so the times show total work, not the time on a cluster. Needs root or user
namespaces. The exit status is 1 if a run failed.
"""

import argparse
import contextlib
import dataclasses
import functools
import json
import os
import re
import secrets
import shlex
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

from peers import run_isolated
from wireup import parse_assignment

# The launcher and the compiler of each MPI library.
MPI_LIBRARIES = {
    "mpich4": ("hydra4", "mpicc.mpich"),
    "mpich5": ("hydra5", "mpicc"),
    "openmpi4": ("orte", "mpicc.openmpi"),
    "openmpi5": ("prrte", "mpicc"),
}
MPI_WORKLOADS = ("mpi", "spawn")


@dataclasses.dataclass
class Job:
    name: str
    node_count: int
    ranks_per_node: int
    uses_ssh: bool
    workload: str

    @property
    def rank_count(self) -> int:
        return self.node_count * self.ranks_per_node


@dataclasses.dataclass
class Launcher:
    executable: Path
    client: str
    options: list[str]
    ssh_options: list[str]
    ppn_option: str | None  # None: the host file has slot counts
    mpi_library: str | None = None


@dataclasses.dataclass
class Summary:
    """The times cover successful runs. speedup is the fastest peer's median over this median."""

    job: str
    launcher: str
    runs: list[run_isolated.Result]
    median_s: float | None
    worst_s: float | None
    wireup_median_s: float | None
    mpi_median_s: float | None
    last_exit_median_s: float | None
    speedup: float | None = None


def define_launchers(arguments: argparse.Namespace) -> dict[str, Launcher]:
    ssh = str(arguments.build / "peers/ssh")
    launchers = {}
    ssh_options = ["--spawn", "ssh", "--ssh-command", shlex.quote(ssh), "--interface", "lo"]
    ssh_options += ["--hostfile", "hostfile"]
    for name, client in (("banyan", "banyan"), ("banyan-pmi1", "pmi1"), ("banyan-pmix", "pmix")):
        executable = arguments.build / "bin/banyan"
        launchers[name] = Launcher(executable, client, ["run"], ssh_options, "--ppn")

    ssh_options = ["-launcher", "ssh", "-launcher-exec", ssh, "-iface", "lo", "-f", "hostfile"]
    for name, prefix in (("hydra4", Path("/usr")), ("hydra5", arguments.mpich5)):
        if prefix is not None:
            executable = prefix / "bin/mpiexec.hydra"
            launchers[name] = Launcher(executable, "pmi1", [], ssh_options, "-ppn")

    def add_open_mpi(name: str, path: Path, options: list[str], ssh_options: list[str]) -> None:
        options = [*options, "--allow-run-as-root", "--bind-to", "none", "--map-by", "slot"]
        ssh_options = [*ssh_options, "--hostfile", "hostfile"]
        launchers[name] = Launcher(path, "pmix", options, ssh_options, None)
        options = [*options, "-x", "WORKLOAD_DIRECT_MODEX=1"]
        launchers[f"{name}-direct"] = Launcher(path, "pmix", options, ssh_options, None)

    ssh_options = ["--mca", "plm_rsh_agent", ssh, "--mca", "oob_tcp_if_include", "lo"]
    add_open_mpi("orte", Path("/usr/bin/mpirun.openmpi"), [], ssh_options)
    if arguments.openmpi5 is not None:
        ssh_options = ["--prtemca", "plm_ssh_agent", ssh]
        ssh_options += ["--prtemca", "prte_if_include", "emulated0"]
        # The ranks load the libpmix that belongs to this PRRTE.
        options = ["-x", f"LD_LIBRARY_PATH={arguments.openmpi5 / 'lib'}"]
        add_open_mpi("prrte", arguments.openmpi5 / "bin/prterun", options, ssh_options)
    launchers = {
        name: launcher
        for name, launcher in launchers.items()
        if launcher.executable.exists() and get_workload_path(launcher, arguments).exists()
    }
    for library, (peer_name, _) in MPI_LIBRARIES.items():
        if peer_name in launchers:
            launchers[peer_name].mpi_library = library
            own_launcher = dataclasses.replace(launchers["banyan"], mpi_library=library)
            launchers[f"banyan-{library}"] = own_launcher
    return launchers


@functools.cache
def compile_mpi_workload(compiler: Path, source_name: str, program: Path) -> Path:
    source = Path(__file__).parent / "peers" / source_name
    subprocess.run(
        [compiler, source, f"-Wl,-rpath,{compiler.parents[1] / 'lib'}", "-o", program],
        env={**os.environ, "MPICH_CC": "cc", "OMPI_CC": "cc"},
        check=True,
    )
    return program


def build_mpi_command(library: str, job: Job, arguments: argparse.Namespace) -> list[str]:
    prefix = getattr(arguments, library, Path("/usr"))
    compiler = prefix / "bin" / MPI_LIBRARIES[library][1]
    if job.workload == "spawn":
        program = arguments.build / f"peers/spawn-{library}"
        return [
            str(compile_mpi_workload(compiler, "mpi_spawn.c", program)),
            str(job.rank_count - 1),
        ]
    program = arguments.build / f"peers/workload-{library}"
    return [str(compile_mpi_workload(compiler, "mpi_startup.c", program))]


def get_workload_path(launcher: Launcher, arguments: argparse.Namespace) -> Path:
    return Path(arguments.build, f"peers/workload-{launcher.client}")


def parse_job(text: str) -> Job:
    workloads = "sparse|all|barriers|true|mpi|spawn|program"
    match = re.fullmatch(rf"(local|[1-9]\d*)x([1-9]\d*)(?::({workloads}))?", text)
    if match is None:
        raise argparse.ArgumentTypeError(f"expected NODESxPPN[:WORKLOAD], not {text!r}")
    uses_ssh = match[1] != "local"
    node_count = int(match[1]) if uses_ssh else 1
    return Job(text, node_count, int(match[2]), uses_ssh, match[3] or "sparse")


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("jobs", type=parse_job, nargs="+", metavar="JOB")
    add_argument("--launchers", metavar="NAME,...", help="default: all that are installed")
    add_argument("--runs", type=int, default=3, help="per job and launcher; default: 3")
    default_build = str(Path(__file__).parent.parent / "build")
    add_argument("--build", type=resolve_path, default=default_build, metavar="DIRECTORY")
    add_argument("--mpich5", type=resolve_path, metavar="PREFIX", help="adds hydra5")
    add_argument("--openmpi5", type=resolve_path, metavar="PREFIX", help="adds prrte")
    add_argument("--program", metavar="COMMAND", help="runs in a temporary directory")
    for option, metavar in (("--launcher-program", "COMMAND"), ("--launcher-options", "OPTIONS")):
        add_argument(
            option,
            type=parse_assignment,
            action="append",
            default=[],
            metavar=f"NAME={metavar}",
            help="for one launcher; repeatable",
        )
    add_argument("--timeout", type=float, default=120.0, help="seconds per run; default: 120")
    add_argument(
        "--max-memory",
        type=float,
        default=run_isolated.get_available_memory_gib() * 0.6,
        help="GiB per run; default: 60%% of the available memory",
    )
    add_argument(
        "--max-tasks",
        type=int,
        default=int(Path("/proc/sys/kernel/pid_max").read_text()) * 9 // 10,
        help="threads on the whole machine; default: 90%% of kernel.pid_max",
    )
    add_argument("--json", type=Path, metavar="FILE", help="write summaries and runs")
    return parser


def parse_arguments() -> tuple[argparse.Namespace, dict[str, Launcher]]:
    parser = create_parser()
    arguments = parser.parse_args()
    if arguments.runs < 1:
        parser.error("--runs must be at least 1")
    if not (arguments.build / "peers/ssh").exists():
        parser.error(f"run `cmake --build {arguments.build} --target peer-comparison` first")
    launchers = define_launchers(arguments)
    names = arguments.launchers.split(",") if arguments.launchers else list(launchers)
    programs = dict(arguments.launcher_program)
    prefixes = {"hydra5": arguments.mpich5, "prrte": arguments.openmpi5}
    required_names = [name for name, prefix in prefixes.items() if prefix is not None]
    for name in (*names, *required_names, *programs, *dict(arguments.launcher_options)):
        if name not in launchers:
            parser.error(f"launcher {name!r} is not among those installed: {', '.join(launchers)}")
    has_programs = arguments.program is not None or programs.keys() >= set(names)
    if not has_programs and any(job.workload == "program" for job in arguments.jobs):
        parser.error("the workload `program` needs --program, or --launcher-program for each")
    return arguments, {name: launchers[name] for name in names}


def build_command(
    name: str, launcher: Launcher, job: Job, arguments: argparse.Namespace
) -> list[str]:
    command = [str(launcher.executable), *launcher.options]
    if job.uses_ssh:
        command += launcher.ssh_options
    if launcher.ppn_option is not None:
        command += [launcher.ppn_option, str(job.ranks_per_node)]
    elif not job.uses_ssh:
        command += ["--host", f"localhost:{job.ranks_per_node}"]
    command += shlex.split(dict(arguments.launcher_options).get(name, ""))
    if job.workload == "spawn" and launcher.mpi_library in ("openmpi4", "openmpi5"):
        # Open MPI connects jobs only through TCP, and ignores loopback by default.
        command += ["-x", "OMPI_MCA_btl_tcp_if_include=lo"]
    if job.workload == "spawn" and name.startswith("prrte"):
        # Otherwise children do not inherit --bind-to.
        command += ["--prtemca", "rmaps_default_inherit", "1"]
    command += ["-n", str(1 if job.workload == "spawn" else job.rank_count)]
    if job.workload == "true":
        return [*command, "/bin/true"]
    if job.workload in MPI_WORKLOADS and launcher.mpi_library is not None:
        return command + build_mpi_command(launcher.mpi_library, job, arguments)
    if job.workload == "program":
        return command + shlex.split(dict(arguments.launcher_program).get(name, arguments.program))
    workload_path = get_workload_path(launcher, arguments)
    return [*command, str(workload_path), job.workload, str(secrets.randbits(63))]


@contextlib.contextmanager
def isolate_command(command: list[str]) -> Iterator[tuple[list[str], dict[str, str]]]:
    """Yields a command and environment that run `command` as process 1 of private namespaces."""
    unshare = ["unshare", "--pid", "--kill-child", "--mount-proc", "--net", "--uts", "--ipc"]
    if os.geteuid() != 0:
        unshare.append("--map-root-user")
    with tempfile.TemporaryDirectory() as directory:
        environment = {
            "PATH": "/usr/sbin:/usr/bin:/sbin:/bin",
            **dict.fromkeys(("HOME", "TMPDIR", "MOCK_SSH_DIRECTORY"), directory),
            # Hardware discovery by many emulated nodes contends for locks of the one kernel, which
            # would be unfair to the launchers that use hwloc.
            "HWLOC_SYNTHETIC": f"package:1 core:{os.cpu_count()} pu:1",
            "HWLOC_THISSYSTEM": "1",
            **{name: value for name, value in os.environ.items() if name.endswith("SAN_OPTIONS")},
        }
        yield [*unshare, *command], environment


def run_job(
    name: str, launcher: Launcher, job: Job, arguments: argparse.Namespace
) -> run_isolated.Result:
    request = run_isolated.Request(
        command=build_command(name, launcher, job, arguments),
        node_count=job.node_count,
        hostfile_suffix="" if launcher.ppn_option else f" slots={job.ranks_per_node}",
        timeout_s=arguments.timeout,
        max_memory_gib=arguments.max_memory,
        max_task_count=arguments.max_tasks,
    )
    with isolate_command([sys.executable, run_isolated.__file__]) as (command, environment):
        output = subprocess.check_output(
            command,
            input=json.dumps(dataclasses.asdict(request)),
            env=environment,
            text=True,
        )
    result = run_isolated.Result(**json.loads(output))
    is_verified = job.workload in ("sparse", "all", "barriers", *MPI_WORKLOADS)
    expected_line = f"verified {job.rank_count} ranks" if is_verified else ""
    if result.error is None and expected_line not in result.output:
        result.error = f"the output lacks {expected_line!r}"
    if result.error is not None:
        last_lines = result.output.splitlines()[-3:]
        print(f"{job.name} {name}: {result.error}", *last_lines, sep="\n  ", file=sys.stderr)
    return result


def get_time_s(job: Job, run: run_isolated.Result) -> float:
    label = {"barriers": "barrier_ms ", "spawn": "spawn_ms "}.get(job.workload)
    if label is None:
        return run.wall_time_s
    return float(run.output.partition(label)[2].split()[0]) / 1000


def compute_median(times_s: Iterable[float | None]) -> float | None:
    known_times_s = [time_s for time_s in times_s if time_s is not None]
    return statistics.median(known_times_s) if known_times_s else None


def compare_launchers(
    job: Job, launchers: dict[str, Launcher], arguments: argparse.Namespace
) -> list[Summary]:
    results: dict[str, list[run_isolated.Result]] = {name: [] for name in launchers}
    for _ in range(arguments.runs):
        for name, launcher in launchers.items():
            results[name].append(run_job(name, launcher, job, arguments))
    summaries = []
    peer_medians_s = []
    for name, runs in results.items():
        successful_runs = [run for run in runs if run.error is None]
        times_s = [get_time_s(job, run) for run in successful_runs]
        median_s = compute_median(times_s)
        worst_s = max(times_s, default=None)
        wireup_s = compute_median(run.wireup_time_s for run in successful_runs)
        mpi_s = compute_median(run.mpi_time_s for run in successful_runs)
        exit_s = compute_median(run.last_exit_time_s for run in successful_runs)
        summaries.append(Summary(job.name, name, runs, median_s, worst_s, wireup_s, mpi_s, exit_s))
        if median_s is not None and not name.startswith("banyan"):
            peer_medians_s.append(median_s)
    for summary in summaries:
        if peer_medians_s and summary.median_s is not None:
            summary.speedup = min(peer_medians_s) / summary.median_s
    return summaries


def group_launchers(job: Job, launchers: dict[str, Launcher]) -> list[dict[str, Launcher]]:
    """Returns the sets of launchers whose times for `job` are comparable."""
    if job.workload not in MPI_WORKLOADS:
        mpi_only_names = {f"banyan-{library}" for library in MPI_LIBRARIES}
        return [{name: launchers[name] for name in launchers if name not in mpi_only_names}]
    return [
        {name: launcher for name, launcher in launchers.items() if launcher.mpi_library == library}
        for library in MPI_LIBRARIES
    ]


def print_summary(summary: Summary) -> None:
    fields = []
    if summary.median_s is not None:
        fields.append(f"median {summary.median_s:8.4f} s, worst {summary.worst_s:8.4f} s")
    if summary.wireup_median_s is not None:
        fields.append(f"wireup {summary.wireup_median_s:8.4f} s")
    if summary.mpi_median_s is not None:
        fields.append(f"MPI {summary.mpi_median_s:8.4f} s")
    if summary.last_exit_median_s is not None:
        fields.append(f"last exit {summary.last_exit_median_s:8.4f} s")
    if summary.speedup is not None:
        fields.append(f"{summary.speedup:5.2f}x the fastest peer's speed")
    if failed_count := sum(run.error is not None for run in summary.runs):
        fields.append(f"{failed_count} of {len(summary.runs)} failed")
    print(f"{summary.job:<13} {summary.launcher:<16}{', '.join(fields)}", flush=True)


def main() -> int:
    arguments, launchers = parse_arguments()
    summaries = []
    for job in arguments.jobs:
        for group in group_launchers(job, launchers):
            for summary in compare_launchers(job, group, arguments):
                print_summary(summary)
                summaries.append(summary)
    if arguments.json is not None:
        results = {
            "arguments": sys.argv[1:],
            "summaries": [dataclasses.asdict(summary) for summary in summaries],
        }
        arguments.json.write_text(json.dumps(results, indent=2) + "\n")
    return 1 if any(run.error for summary in summaries for run in summary.runs) else 0


if __name__ == "__main__":
    sys.exit(main())
