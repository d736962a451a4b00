"""--fence-data stream, on more nodes than a value has holders."""

import sys

import pytest
from harness import BANYAN_BENCH, BUILD_DIRECTORY
from harness.mpi import SOURCE_DIRECTORY

PROGRAM_DIRECTORY = BUILD_DIRECTORY / "tests" / "programs"
DAEMON_COUNT = 40


def run_wireup(banyan, pattern, value_size, *options, node_count=DAEMON_COUNT):
    return banyan.run_job(
        *("--local-nodes", node_count, "--fence-data", "stream", *options),
        *(BANYAN_BENCH, "wireup", "--pattern", pattern, "--value-size", value_size),
    )


@pytest.mark.parametrize("pattern", ["sparse", "table", "all"])
@pytest.mark.parametrize("value_size", [0, 2048, 40_001])
def test_pattern_is_verified(banyan, pattern, value_size):
    result = run_wireup(banyan, pattern, value_size, "--ppn", 2)
    assert (result.exit_status, result.stderr) == (0, "")


@pytest.mark.parametrize(
    "workload",
    [
        "scattered --read-count 300",
        "zipf --prefetch --key-count 3 --uneven-sizes",
        "run --read-count 200 --reader-interval 7",
        "stride --read-count 40 --uneven-sizes",
        "all --prefetch",
    ],
)
@pytest.mark.parametrize("distribution", ["block", "cyclic"])
def test_workload_is_verified(banyan, workload, distribution):
    result = banyan.run_job(
        *("--local-nodes", 24, "--ppn", 8, "--fence-data", "stream", "-m", distribution),
        *(BANYAN_BENCH, "wireup", "--pattern", *workload.split()),
    )
    assert (result.exit_status, result.stderr) == (0, "")


def test_values_of_one_mebibyte_are_fetched(banyan):
    result = run_wireup(banyan, "sparse", 1 << 20, node_count=20)
    assert (result.exit_status, result.stderr) == (0, "")


@pytest.mark.parametrize(
    "scenario", ["threads_fetch_concurrently", "corrupt_mailbox_gives_no_wrong_value"]
)
@pytest.mark.uses_threads
def test_burst_of_fetches(banyan, scenario):
    result = banyan.run_job(
        *("--local-nodes", 32, "--ppn", 8, "--fence-data", "stream"),
        *(PROGRAM_DIRECTORY / "api_scenarios", scenario),
    )
    assert (result.exit_status, result.stderr) == (0, "")
    assert len(result.get_sorted_lines()) == 32 * 8


def test_table_that_barely_fits_is_readable(banyan):
    result = run_wireup(banyan, "all", 100_000, "--store-limit", DAEMON_COUNT * 100_200)
    assert (result.exit_status, result.stderr) == (0, "")


def test_table_past_the_store_limit_is_readable(banyan):
    result = run_wireup(banyan, "all", 100_000, "--store-limit", 30 * 100_000)
    assert (result.exit_status, result.stderr) == (0, "")


@pytest.mark.parametrize(
    ("scenario", "store_limit"),
    [("values_past_the_store_stay_valid", 760_000), ("threads_fetch_concurrently", 400_000)],
)
@pytest.mark.uses_threads
def test_gets_bypass_a_full_store(banyan, scenario, store_limit):
    result = banyan.run_job(
        *("--local-nodes", DAEMON_COUNT, "--ppn", 2, "--fence-data", "stream"),
        *("--store-limit", store_limit, PROGRAM_DIRECTORY / "api_scenarios", scenario),
    )
    assert len(result.assert_success().get_sorted_lines()) == 2 * DAEMON_COUNT


@pytest.mark.uses_threads
def test_largest_values_bypass_a_full_store(banyan):
    result = banyan.run_job(
        *("--local-nodes", 24, "--ppn", 1, "--fence-data", "stream", "--store-limit", "33MiB"),
        *(PROGRAM_DIRECTORY / "api_scenarios", "threads_read_largest_values_past_the_store"),
    )
    assert len(result.assert_success().get_sorted_lines()) == 24


@pytest.mark.usefixtures("each_pmix_client")
def test_pmix_gets_bypass_a_full_store(mpi):
    options = (f"--local-nodes={DAEMON_COUNT}", "--ppn=1", "--fence-data=stream")
    # libpmix leaks memory.
    command = ("env", "ASAN_OPTIONS=detect_leaks=0", PROGRAM_DIRECTORY / "pmix_large_table")
    mpi.run_job(*options, "--store-limit=1MB", *command).assert_success()


def test_pmi1_gets_bypass_a_full_store(mpi):
    options = (f"--local-nodes={DAEMON_COUNT}", "--ppn=1", "--fence-data=stream")
    command = (sys.executable, SOURCE_DIRECTORY / "pmi1_keys.py", 100)
    result = mpi.run_job(*options, "--store-limit=8MB", *command)
    assert result.assert_success().stdout.splitlines() == DAEMON_COUNT * ["verified"]
