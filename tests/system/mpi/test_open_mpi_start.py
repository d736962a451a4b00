"""What banyan spares a rank of Open MPI in MPI_Init and MPI_Finalize."""

import os
import signal
import time
from pathlib import Path
from typing import NamedTuple

import pytest
from harness import wait_until
from harness.mpi import ALL_COMPILERS, compile_program

pytestmark = pytest.mark.release_only
TRACE_LOADER = ("env", "LD_DEBUG=files")
# Without it Open MPI 5 sleeps 1 s.
NO_OFI = ("--mca", "btl", "^ofi", "--mca", "mtl", "^ofi")


class StartCost(NamedTuple):
    sleep_count: float
    read_bytes: float
    finalize_duration_s: float


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    return {
        name: compile_program(ALL_COMPILERS[name], "start_cost.c", tmp_path_factory.mktemp("mpi"))
        for name in ("openmpi", "openmpi5")
    }


@pytest.fixture(autouse=True)
def select_own_client(mpi):
    mpi.pmix_client = "auto"


def measure_start(job):
    return StartCost(*map(float, job.wait_for_exit().assert_success().stdout.split()))


def count_segments(mpi):
    return sum(len(list(path.glob("vader_segment*"))) for path in mpi.list_files())


def start_on_one_cpu(mpi, *arguments):
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(cpus)])
    try:
        return mpi.start_job(*arguments)
    finally:
        os.sched_setaffinity(0, cpus)


@pytest.mark.parametrize("library", ["openmpi", "openmpi5"])
def test_polling_backs_off_and_a_send_completes_in_finalize(mpi, programs, library):
    """Without the backoff a rank sleeps about 3,000 times a second; with it, 10 times."""
    options = ("--local-nodes=2", "--ppn=2", *(NO_OFI if library == "openmpi5" else ()))
    job = start_on_one_cpu(mpi, *options, programs[library], 1500)
    assert measure_start(job).sleep_count < 500


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_daemon_is_killed_or_paused_during_mpi_init(mpi, programs, tmp_path, signal_number):
    """The other ranks wait in MPI_Init until rank 3 has read the pipe."""
    gate = tmp_path / "gate"
    os.mkfifo(gate)
    script = '[ $PMIX_RANK = 3 ] && read line < "$1"; exec "$0"'
    job = start_on_one_cpu(
        mpi, "--local-nodes=2", "--ppn=2", "sh", "-c", script, programs["openmpi"], gate
    )
    with gate.open("w"):
        wait_until(lambda: count_segments(mpi) == 3, "three ranks have their shared memory")
        daemon = job.find_daemon(0)
        daemon.send_signal(signal_number)
    if signal_number == signal.SIGKILL:
        job.wait_for_exit().assert_failure(125, "node 0", "ranks 0-1")
    else:
        time.sleep(1)
        daemon.resume()
        assert measure_start(job).read_bytes > 0
    wait_until(lambda: not mpi.list_files(), "the job's files are removed")


def test_rank_has_no_round_trip_per_local_peer(mpi, programs):
    """A round trip is one sendto call. A rank has about 17 others."""
    script = '[ $PMIX_RANK = 0 ] && exec strace -f -e trace=sendto "$0"; exec "$0"'
    result = mpi.run_job("-n", 32, "sh", "-c", script, programs["openmpi"]).assert_success()
    assert 0 < result.stderr.count("sendto(") < 32


def test_plugins_without_devices_are_not_loaded(mpi, programs):
    output = mpi.run_job("-n", 1, *TRACE_LOADER, programs["openmpi"]).assert_success().stderr
    assert "file=libpciaccess" in output
    for name in ("libpsm2", "libpsm_infinipath", "libX11", "libxml2"):
        assert f"file={name}" not in output


def test_plugins_with_devices_are_loaded(mpi, programs):
    script = 'mount -t tmpfs tmpfs /sys/bus && mkdir -p /sys/bus/pci/drivers/hfi1 && exec "$@"'
    wrapper = ("unshare", "--mount", "sh", "-c", script, "sh")
    command = (*wrapper, *TRACE_LOADER, programs["openmpi"])
    output = mpi.run_job("-n", 1, *command).assert_success().stderr
    assert "file=libpsm2" in output
    assert "file=libpsm_infinipath" not in output


@pytest.mark.parametrize("components", ["psm2", "^psm"])
def test_users_list_of_psm_components_has_its_usual_effect(mpi, programs, components):
    results = []
    for mpi.pmix_client in ("auto", "system"):
        result = mpi.run_job("-n", 1, "--mca", "mtl", components, programs["openmpi"])
        results.append((result.exit_status, result.stderr))
    assert results[0] == results[1]


@pytest.mark.skipif(Path("/dev/infiniband").exists(), reason="the machine has RDMA devices")
def test_libfabric_reads_no_kernel_symbols_without_rdma_devices(mpi, programs):
    cost = measure_start(mpi.start_job("-n", 1, programs["openmpi5"]))
    assert cost.read_bytes < len(Path("/proc/kallsyms").read_bytes()) / 4


def test_libpmix_client_finalizes_without_a_delayed_acknowledgement(mpi, programs):
    """That delay is at least 40 ms. The fastest of several jobs is free of other delays."""
    mpi.pmix_client = "system"
    jobs = (
        mpi.start_job("-n", 1, "--mca", "mtl", "^ofi,psm,psm2", programs["openmpi"])
        for _ in range(10)
    )
    assert any(measure_start(job).finalize_duration_s < 0.04 for job in jobs)
