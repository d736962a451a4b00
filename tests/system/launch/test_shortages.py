"""A shortage of descriptors, threads or memory ends a job with a message, never with a hang."""

import contextlib
import os
import resource
import signal

import psutil
import pytest
from harness import BUILD_DIRECTORY

# The release_only tests set memory limits, which shadow memory exceeds, or need a fast launch.
pytestmark = pytest.mark.skipif(
    BUILD_DIRECTORY.name == "build-asan", reason="UBSan's check of a virtual call needs a pipe"
)

FLOW_CONTROL = BUILD_DIRECTORY / "tests/programs/flow_control"
MIB = 1 << 20


def start_exchange(banyan, *options):
    """Every rank sleeps until SIGUSR1, then sends to every node and sleeps again."""
    job = banyan.start_job(*options, "--ppn", 1, FLOW_CONTROL, "saturation", 1, 16384)
    job.wait_for_output("sleeping", count=8)
    return job


def forbid_new_descriptors(process):
    limit = min(set(range(4096)) - set(list_descriptors(process)))
    process.rlimit(resource.RLIMIT_NOFILE, (limit, limit))
    return limit


def list_descriptors(process):
    return [int(name) for name in os.listdir(f"/proc/{process.pid}/fd")]


def test_daemon_without_descriptors_for_its_links_ends_the_job(banyan):
    job = start_exchange(banyan, "--local-nodes", 8)
    ranks = job.find_ranks().values()
    limit = forbid_new_descriptors(job.find_daemon(5))
    for rank in ranks:
        rank.send_signal(signal.SIGUSR1)
    job.wait_for_exit(30).assert_failure(125, "node 5", f"limit of {limit} open files (ulimit -Hn)")


def test_root_without_descriptors_ends_the_job(banyan):
    job = start_exchange(banyan, "--local-nodes", 8)
    limit = forbid_new_descriptors(job.find_root())
    job.wait_for_exit(30).assert_failure(125, "the root", f"limit of {limit} open files")


@pytest.mark.release_only
@pytest.mark.parametrize("limit", [90, 100, 120])
def test_limit_below_the_links_of_an_all_to_all_is_named(banyan, limit):
    result = banyan.run_job(
        *("--local-nodes", 48, "--ppn", 3, BUILD_DIRECTORY / "bin/banyan-traffic"),
        *("--cases", "random_16k", "--duration-ms", 30000),
        prefix=("prlimit", f"--nofile={limit}"),
    )
    result.assert_failure(125, "open files")  # the launch, the ranks' start or a link fails first


@pytest.mark.release_only
def test_daemon_without_memory_ends_the_job(banyan):
    job = banyan.start_job("--local-nodes", 2, "--ppn", 4, FLOW_CONTROL, "saturation", 1, 8 * MIB)
    job.wait_for_output("sleeping", count=8)
    ranks = job.find_ranks().values()
    job.find_daemon(1).rlimit(resource.RLIMIT_DATA, (MIB, MIB))
    for rank in ranks:
        with contextlib.suppress(psutil.NoSuchProcess):  # the first ranks' messages may suffice
            rank.send_signal(signal.SIGUSR1)
    job.wait_for_exit(30).assert_failure(125, "node 1", "out of memory")


@pytest.mark.release_only
@pytest.mark.parametrize("limit_mib", range(24, 64, 4))
def test_small_address_space_fails_with_a_message(banyan, limit_mib):
    """Each limit refuses another thread's stack or another allocation."""
    result = banyan.run_job(
        *("--local-nodes", 3, "--ppn", 3, FLOW_CONTROL, "exchange", 1, 16 * MIB),
        prefix=("prlimit", f"--as={limit_mib * MIB}", f"--stack={8 * MIB}"),
        timeout_s=30,
    )
    # Whether the job fits in 60 MiB depends on the timing.
    if limit_mib == 60 and result.exit_status == 0:
        assert result.stdout.count("finalized") == 9
        return
    assert result.exit_status != 0
    assert "banyan: " in result.stderr
