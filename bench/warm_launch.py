#!/usr/bin/env python3
"""Time `true` on a resident tree, against a resident PRRTE and against no launcher at all.

    make && cmake --build build --target floor-probe peer-comparison
    micromamba create -p ~/openmpi5 -c conda-forge 'openmpi>=5'      # optional
    bench/warm_launch.py --nodes 256 --ppn 1 8 --openmpi5 ~/openmpi5

emulates the nodes on this machine, in private namespaces as compare_peers.py does. On a cluster,

    bench/warm_launch.py --tree FILE --ppn 64 --floor-hosts HOSTS --nodes-per-host K

times an existing tree from the first machine of HOSTS. Each other machine then runs

    floor-probe --index I --hosts HOSTS --port 7391 --nodes-per-host K --ppn 64 \\
        --value-size 0 --program /bin/true --interactive

    banyan          the whole command `banyan run --tree`, until every rank has exited
    banyan-started  until every rank has been executed, from --report
    prun            the whole command
    floor           floor-probe executes and reaps the same processes: the slowest machine
    floor-signalled the same, from a start signal of the first machine until it has all results
    banyan-wireup   the whole command, with the `sparse` workload of compare_peers.py
    prun-wireup     likewise; both only with --wireup

The commands alternate, and no run is discarded. The exit status is 1 if a run failed. PRRTE 3 can
miss the exit of a process as short as `true`; prun then hangs, and the run counts as failed.
"""

import argparse
import contextlib
import json
import os
import random
import select
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from subprocess import DEVNULL, PIPE

import compare_peers
from peers import run_isolated

# Takes the ranks per node, and returns seconds by name.
Measurement = Callable[[int], dict[str, float]]

RATIOS = (
    ("banyan", "floor"),
    ("banyan", "floor-signalled"),
    ("prun", "banyan"),
    ("prun-wireup", "banyan-wireup"),
)
# Lets the kernel and the daemons finish the previous command's deferred work.
SETTLING_TIME_S = 0.5


def read_output() -> str:
    """Returns the start of the last command's output."""
    return Path("output").read_text(errors="replace")[:200]


def time_command(*words: object, timeout_s: float = 120) -> float:
    """Raises SubprocessError if the command fails or exceeds timeout_s."""
    time.sleep(SETTLING_TIME_S)
    command = [str(word) for word in words]
    start_time_s = time.monotonic()
    with (
        Path("output").open("w") as output,
        subprocess.Popen(command, stdin=DEVNULL, stdout=output, stderr=output) as process,
    ):
        # Popen.wait with a timeout polls, which would add to the time.
        with open(os.pidfd_open(process.pid), "rb", buffering=0) as process_file:
            if not select.select([process_file], [], [], timeout_s)[0]:
                process.kill()
                raise subprocess.TimeoutExpired(command[0], timeout_s)
        time_s = time.monotonic() - start_time_s
    if process.returncode != 0:
        raise subprocess.SubprocessError(f"{command[0]} failed: {read_output()}")
    return time_s


def measure_banyan(arguments: argparse.Namespace, tree: Path, ppn: int) -> dict[str, float]:
    # The current directory is temporary and exists only on this machine.
    options = ["--tree", tree, "--ppn", ppn, "--report", "report.json", "--wdir", "/"]
    command = [arguments.build / "bin/banyan", "run", *options, "/bin/true"]
    time_s = time_command(*command, timeout_s=arguments.timeout)
    report = json.loads(Path("report.json").read_text())
    if arguments.nodes not in (None, report["node_count"]):
        sys.exit(f"the job ran on {report['node_count']} nodes, not on --nodes {arguments.nodes}")
    return {
        "banyan": time_s,
        "banyan-started": report["phases"]["started"],
    }


@contextlib.contextmanager
def start_floor_probe(arguments: argparse.Namespace, ppn: int) -> Iterator[Measurement]:
    options = ["--index", 0, "--hosts", arguments.floor_hosts, "--port", 7391, "--ppn", ppn]
    options += ["--nodes-per-host", arguments.nodes or arguments.nodes_per_host, "--value-size", 0]
    options += ["--program", "/bin/true", "--interactive", "--timeout", 3600]
    command = [str(word) for word in (arguments.build / "bin/floor-probe", *options)]
    with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, bufsize=0) as probe:

        def time_launch(start_byte: bytes) -> list[float]:
            assert probe.stdin is not None
            assert probe.stdout is not None
            time.sleep(SETTLING_TIME_S)
            probe.stdin.write(start_byte)
            if fields := probe.stdout.readline().split():
                return [float(field) for field in fields]
            sys.exit("floor-probe failed")

        time_launch(b"p")  # the later launches are warm, like those of a resident daemon
        yield lambda _: {"floor": time_launch(b"p")[0], "floor-signalled": time_launch(b"n")[1]}


def make_prun_command(arguments: argparse.Namespace, ppn: int) -> list[object]:
    options = ["--dvm-uri", "file:prte-uri", "--allow-run-as-root", "--bind-to", "none"]
    # A job that hangs keeps its slots, so without oversubscription all later jobs would fail.
    options += ["--stdin", "none", "--map-by", f"ppr:{ppn}:node:oversubscribe"]
    return [arguments.openmpi5 / "bin/prun", *options, "-n", arguments.nodes * ppn]


def measure_prun(arguments: argparse.Namespace, ppn: int) -> dict[str, float]:
    command = make_prun_command(arguments, ppn)
    time_s = time_command(*command, "/bin/true", timeout_s=arguments.timeout)
    # prun can exit with status 0 after a failed launch.
    if output := read_output():
        raise subprocess.SubprocessError(f"prun failed: {output}")
    return {"prun": time_s}


def measure_wireup(arguments: argparse.Namespace, launcher: str, ppn: int) -> dict[str, float]:
    if launcher == "prun":
        command = make_prun_command(arguments, ppn)
        command += ["-x", f"LD_LIBRARY_PATH={arguments.openmpi5 / 'lib'}"]
        command.append(arguments.build / "peers/workload-pmix")
    else:
        command = [arguments.build / "bin/banyan", "run", "--tree", "tree", "--ppn", ppn]
        command.append(arguments.build / "peers/workload-banyan")
    time_s = time_command(*command, "sparse", random.getrandbits(32), timeout_s=arguments.timeout)
    if f"verified {arguments.nodes * ppn} ranks" not in read_output():
        raise subprocess.SubprocessError(f"{launcher} failed: {read_output()}")
    return {f"{launcher}-wireup": time_s}


def start_banyan(arguments: argparse.Namespace) -> Measurement:
    options = ["--ssh-command", shlex.quote(str(arguments.build / "peers/ssh"))]
    options += ["--tree", "tree", "--hostfile", "hostfile", "--interface", "lo"]
    time_command(arguments.build / "bin/banyan", "start", *options)
    return partial(measure_banyan, arguments, Path("tree"))


def start_prrte(arguments: argparse.Namespace) -> Measurement:
    options = ["--prtemca", "plm_ssh_agent", arguments.build / "peers/ssh"]
    options += ["--prtemca", "prte_if_include", "emulated0", "--hostfile", "hostfile"]
    options += ["--allow-run-as-root", "--report-uri", Path("prte-uri").resolve()]
    command = [str(word) for word in (arguments.openmpi5 / "bin/prte", *options)]
    log_path = Path("prte-output")
    with log_path.open("w") as log:
        process = subprocess.Popen(command, stdin=DEVNULL, stdout=log, stderr=log)
    deadline_s = time.monotonic() + 60
    while "DVM ready" not in log_path.read_text():
        if process.poll() is not None or time.monotonic() > deadline_s:
            sys.exit(f"prte did not start: {log_path.read_text()}")
        time.sleep(0.1)
    return partial(measure_prun, arguments)


def compare_measurements(measurements: list[Measurement], ppn: int, run_count: int) -> int:
    """Returns the number of failed runs."""
    failure_count = 0
    times_ms = defaultdict(list)
    for _ in range(run_count):
        for measure_launch in measurements:
            try:
                for name, time_s in measure_launch(ppn).items():
                    times_ms[name].append(1000 * time_s)
            except subprocess.SubprocessError as error:
                print(f"--ppn {ppn}: {error}", file=sys.stderr)
                failure_count += 1
    medians_ms = {name: statistics.median(values) for name, values in times_ms.items()}
    print(f"--ppn {ppn}: median (range) in ms")
    for name, values in times_ms.items():
        time_range = f"{min(values):.1f}-{max(values):.1f}"
        print(f"  {name:<15}{medians_ms[name]:8.1f} ({time_range}), {len(values)} runs")
    for numerator, denominator in RATIOS:
        if {numerator, denominator} <= medians_ms.keys():
            ratio = medians_ms[numerator] / medians_ms[denominator]
            print(f"  {numerator} / {denominator} = {ratio:.2f}", flush=True)
    return failure_count


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    resolve_path = compare_peers.resolve_path
    nodes = parser.add_mutually_exclusive_group(required=True)
    nodes.add_argument("--nodes", type=int, help="emulate this many nodes")
    nodes.add_argument("--tree", type=resolve_path, metavar="FILE", help="use a running tree")
    parser.add_argument("--ppn", type=int, nargs="+", default=[64], help="default: 64")
    parser.add_argument("--floor-hosts", type=resolve_path, metavar="HOSTS", help="with --tree")
    parser.add_argument("--nodes-per-host", type=int, default=1, help="with --floor-hosts")
    parser.add_argument("--runs", type=int, default=5, help="default: 5")
    parser.add_argument("--timeout", type=float, default=30, help="seconds per run; default: 30")
    default_build = str(Path(__file__).parent.parent / "build")
    parser.add_argument("--build", type=resolve_path, default=default_build, metavar="DIRECTORY")
    parser.add_argument("--openmpi5", type=resolve_path, metavar="PREFIX", help="adds prun")
    parser.add_argument("--wireup", action="store_true", help="adds the wireup workload")
    arguments = parser.parse_args()
    if arguments.tree and (arguments.openmpi5 or arguments.wireup):
        parser.error("--openmpi5 and --wireup require --nodes")
    return arguments


def check_process_limit(node_count: int, ppn: int) -> None:
    required_count = node_count * (ppn + 8)
    if required_count > int(Path("/proc/sys/kernel/pid_max").read_text()) * 9 // 10:
        sys.exit(f"--nodes and --ppn need {required_count} processes: over 90% of kernel.pid_max")


def main() -> int:
    arguments = parse_arguments()
    if arguments.nodes is not None and os.getpid() != 1:
        check_process_limit(arguments.nodes, max(arguments.ppn))
        with compare_peers.isolate_command([sys.executable, *sys.argv]) as (command, environment):
            return subprocess.call(command, env=environment)
    with contextlib.ExitStack() as stack:
        measurements: list[Measurement] = []
        if arguments.tree:
            os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
            measurements.append(partial(measure_banyan, arguments, arguments.tree))
        else:
            # The trees end with this process, which is process 1 of their namespace.
            run_isolated.configure_namespaces(arguments.nodes, f" slots={max(arguments.ppn)}")
            measurements.append(start_banyan(arguments))
            arguments.floor_hosts = Path("floor-hosts")
            arguments.floor_hosts.write_text("127.0.0.1\n")
        if arguments.openmpi5:
            measurements.append(start_prrte(arguments))
        if arguments.wireup:
            launchers = ["banyan", "prun"] if arguments.openmpi5 else ["banyan"]
            measurements += [partial(measure_wireup, arguments, name) for name in launchers]
        failure_count = 0
        for ppn in arguments.ppn:
            with contextlib.ExitStack() as probes:
                floors = []
                if arguments.floor_hosts:
                    floors.append(probes.enter_context(start_floor_probe(arguments, ppn)))
                failure_count += compare_measurements(measurements + floors, ppn, arguments.runs)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
