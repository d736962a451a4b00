"""The stores of all jobs on a node share one limit."""

import os
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, ResidentTree

FILL_STORE = BUILD_DIRECTORY / "tests/programs/fill_store"
STORE_MEMORY = BUILD_DIRECTORY / "tests/programs/store_memory"
OK, LIMIT_EXCEEDED = "fence 0", "fence 6"
# A private mount namespace shows a cgroup limit of $0 bytes.
MOCK_CGROUP_SCRIPT = """
mount -t tmpfs tmpfs /sys/fs/cgroup
mkdir /sys/fs/cgroup/memory
echo $0 | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes
exec "$@"
"""


def make_cgroup_prefix(limit_bytes):
    return ["unshare", "--map-root-user", "--mount", "sh", "-ec", MOCK_CGROUP_SCRIPT, limit_bytes]


@pytest.fixture
def tree(banyan, tmp_path):
    prefix = make_cgroup_prefix(60 << 20)  # 20 MiB for each node
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2, "--ppn", 3, prefix=prefix) as started:
        yield started


def start_filler(tree, rank_count, size_mib, expected_line, *options):
    """Returns once each rank has printed expected_line. The job ends when `gate` exists."""
    placement = ["-n", rank_count, "--ppn", 1]
    job = tree.start_command("run", *placement, *options, FILL_STORE, size_mib, "gate")
    job.wait_for_output("\n", count=rank_count)
    assert job.read_stdout().splitlines() == [expected_line] * rank_count
    return job


def finish_jobs(tree, *jobs):
    (tree.directory / "gate").touch()
    for job in jobs:
        job.wait_for_exit().assert_success()


@pytest.mark.parametrize("options", [[], ["--store-limit=16MiB"], ["--fence-data=stream"]])
def test_fence_past_the_limit_of_one_shared_node_fails_on_every_rank(tree, options):
    first_job = start_filler(tree, 1, 12, OK, *options)
    second_job = start_filler(tree, 2, 6, LIMIT_EXCEEDED, *options)
    finish_jobs(tree, first_job, second_job)
    finish_jobs(tree, start_filler(tree, 2, 6, OK, *options))


def test_jobs_may_fill_the_limit_together(tree):
    finish_jobs(tree, *(start_filler(tree, 2, 3, OK) for _ in range(3)))


def test_store_limit_option_raises_the_limit_only_for_its_job(tree):
    first_job = start_filler(tree, 2, 15, OK, "--store-limit=32MiB")
    second_job = start_filler(tree, 2, 1, LIMIT_EXCEEDED)
    finish_jobs(tree, first_job, second_job)


def get_allocated_store_bytes(daemon):
    paths = Path(f"/proc/{daemon.pid}/fd").iterdir()
    files = [path.stat() for path in paths if "banyan-store" in path.resolve().name]
    return sum({file.st_ino: 512 * file.st_blocks for file in files}.values())


def test_uneven_puts_allocate_no_more_than_the_limit(banyan, tmp_path):
    """Only rank 0 puts a large value, and it enters first, so the table is overestimated."""
    prefix = make_cgroup_prefix(768 << 20)  # 32 MiB for each node
    script = 'if [ $BANYAN_RANK = 0 ]; then exec "$0" 2 gate; fi; sleep 0.3; exec "$0" 0 gate'
    with ResidentTree(banyan, tmp_path, "--local-nodes", 16, "--ppn", 6, prefix=prefix) as tree:
        daemons = tree.find_daemons()
        jobs = []
        for _ in range(6):
            jobs.append(tree.start_command("run", "--ppn", 1, "sh", "-c", script, FILL_STORE))
            jobs[-1].wait_for_output(OK, count=16)
        allocated_bytes = max(map(get_allocated_store_bytes, daemons))
        finish_jobs(tree, *jobs)
    assert 6 * (2 << 20) <= allocated_bytes <= 32 << 20


def test_file_size_limit_below_an_empty_store_is_named(banyan):
    result = banyan.run_job("-n", 2, "true", prefix=["prlimit", "--fsize=1048576"])
    result.assert_failure(125, "cannot create the key-value store", "ulimit -f")


@pytest.mark.release_only
@pytest.mark.skipif(os.geteuid() != 0, reason="requires CAP_IPC_LOCK")
@pytest.mark.parametrize("mode", ["lock-before", "lock-after"])
def test_mlockall_does_not_allocate_the_store_limit(banyan, mode):
    result = banyan.run_job("-n", 1, "--store-limit=1G", STORE_MEMORY, mode)
    result.assert_success()
    assert int(result.stdout) < 20 << 10


@pytest.mark.parametrize("limit", ["9M", "10M", "11M", "12M"])
def test_calls_without_puts_succeed_once_the_store_is_full(banyan, limit):
    result = banyan.run_job(
        "--local-nodes", 2, "--ppn", 2, "--store-limit", limit, STORE_MEMORY, "overwrite"
    )
    result.assert_success()
    assert result.get_sorted_lines() == ["6 0 0 4 0"] * 4


@pytest.mark.release_only
def test_many_stores_grow_under_an_address_space_limit(banyan):
    result = banyan.run_job(
        *("--members", 8, "-n", 16, STORE_MEMORY, "grow"), prefix=["prlimit", f"--as={6 << 30}"]
    )
    result.assert_success()
    assert result.stdout.count("verified") == 16
