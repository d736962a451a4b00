"""Time one command as process 1 of private namespaces, for compare_peers.py.

Reads a Request as JSON on stdin and prints a Result as JSON. When this process exits, the kernel
kills every process that is left in its PID namespace.
"""

import array
import contextlib
import dataclasses
import ipaddress
import json
import os
import resource
import select
import socket
import subprocess
import sys
import time
from pathlib import Path

# PRRTE does not use loopback devices, so it gets a veth pair with both ends in this namespace.
NETWORK_COMMANDS = """\
link set lo up
link add emulated0 type veth peer name emulated1
link set emulated0 addrgenmode none
link set emulated1 addrgenmode none
address add 127.2.0.1/16 dev emulated0
link set emulated0 up
link set emulated1 up
"""
# Each rank of workload.cpp appends one double: CLOCK_MONOTONIC in milliseconds.
VERIFICATION_TIME_PATHS = [Path(f"verification-times-{index}") for index in range(251)]
# Each rank of mpi_startup.c appends two: the same clock in seconds, before and after its MPI calls.
MPI_TIME_PATH = Path("mpi-times")
GUARD_INTERVAL_S = 0.02
ORPHAN_TIMEOUT_S = 3
ORPHAN_POLL_INTERVAL_S = 0.0001
MAX_OUTPUT_CHARACTERS = 2000


@dataclasses.dataclass
class Request:
    command: list[str]
    node_count: int
    hostfile_suffix: str
    timeout_s: float
    max_memory_gib: float
    max_task_count: int


@dataclasses.dataclass
class Result:
    wall_time_s: float
    error: str | None
    output: str
    wireup_time_s: float | None  # until the last rank had verified its values
    mpi_time_s: float | None  # from the first call of MPI_Init to the last return of MPI_Finalize
    cpu_time_s: float  # of the processes that have exited
    last_exit_time_s: float  # until the processes that outlive the launcher have exited too


def get_available_memory_gib() -> float:
    fields = Path("/proc/meminfo").read_text().split()
    return int(fields[fields.index("MemAvailable:") + 1]) / 2**20


def get_machine_task_count() -> int:
    return int(Path("/proc/loadavg").read_text().split()[3].partition("/")[2])


def configure_namespaces(node_count: int, hostfile_suffix: str) -> None:
    directory = os.environ["MOCK_SSH_DIRECTORY"]
    subprocess.run(["ip", "-batch", "-"], input=NETWORK_COMMANDS, text=True, check=True)
    for mount_point in (directory, "/dev/shm"):
        subprocess.run(["mount", "--types", "tmpfs", "tmpfs", mount_point], check=True)
    os.chdir(directory)
    socket.sethostname("launch-host")
    names = [f"host{index:05}" for index in range(node_count)]
    first_address = ipaddress.IPv4Address("127.1.0.1")
    entries = [f"{first_address + index} {name}\n" for index, name in enumerate(names)]
    Path("etc-hosts").write_text("127.0.0.1 localhost\n127.0.0.1 launch-host\n" + "".join(entries))
    subprocess.run(["mount", "--bind", "etc-hosts", "/etc/hosts"], check=True)
    Path("hostfile").write_text("".join(f"{name}{hostfile_suffix}\n" for name in names))
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def reap_orphans() -> None:
    deadline_s = time.monotonic() + ORPHAN_TIMEOUT_S
    with contextlib.suppress(ChildProcessError):
        while time.monotonic() < deadline_s:
            if os.waitpid(-1, os.WNOHANG)[0] == 0:
                time.sleep(ORPHAN_POLL_INTERVAL_S)


def time_command(request: Request) -> Result:
    min_available_gib = get_available_memory_gib() - request.max_memory_gib
    for path in (*VERIFICATION_TIME_PATHS, MPI_TIME_PATH):
        path.touch()
    with Path("output").open("w") as output:
        start_time_s = time.monotonic()
        process = subprocess.Popen(
            request.command,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    process_fd = os.pidfd_open(process.pid)
    error = None
    while error is None and not select.select([process_fd], [], [], GUARD_INTERVAL_S)[0]:
        if time.monotonic() - start_time_s > request.timeout_s:
            error = f"exceeded --timeout {request.timeout_s:g}"
        elif get_available_memory_gib() < min_available_gib:
            error = f"exceeded --max-memory {request.max_memory_gib:.3g}"
        elif get_machine_task_count() > request.max_task_count:
            error = f"exceeded --max-tasks {request.max_task_count}"
    wall_time_s = time.monotonic() - start_time_s
    if error is None and process.wait() != 0:
        error = f"exit status {process.returncode}"
    if error is None:
        reap_orphans()
    last_exit_time_s = time.monotonic() - start_time_s
    output_text = Path("output").read_text(errors="replace")
    times_ms = array.array("d", b"".join(path.read_bytes() for path in VERIFICATION_TIME_PATHS))
    mpi_times_s = array.array("d", MPI_TIME_PATH.read_bytes())
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return Result(
        wall_time_s,
        error,
        output_text[-MAX_OUTPUT_CHARACTERS:],
        wireup_time_s=max(times_ms) / 1e3 - start_time_s if times_ms else None,
        mpi_time_s=max(mpi_times_s) - min(mpi_times_s) if mpi_times_s else None,
        cpu_time_s=usage.ru_utime + usage.ru_stime,
        last_exit_time_s=last_exit_time_s,
    )


def main() -> None:
    if os.getpid() != 1:
        sys.exit("run_isolated.py must be process 1 of private namespaces; use compare_peers.py")
    request = Request(**json.load(sys.stdin))
    configure_namespaces(request.node_count, request.hostfile_suffix)
    print(json.dumps(dataclasses.asdict(time_command(request))))


if __name__ == "__main__":
    main()
