"""--fence-data stream, on more nodes than a value has holders."""

import pytest
from harness import BANYAN_BENCH, BUILD_DIRECTORY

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
        *(BUILD_DIRECTORY / "tests" / "programs" / "api_scenarios", scenario),
    )
    assert (result.exit_status, result.stderr) == (0, "")
    assert len(result.get_sorted_lines()) == 32 * 8


def test_table_that_barely_fits_is_readable(banyan):
    result = run_wireup(banyan, "all", 100_000, "--store-limit", DAEMON_COUNT * 100_200)
    assert (result.exit_status, result.stderr) == (0, "")


def test_get_past_the_store_limit_fails(banyan):
    result = run_wireup(banyan, "all", 100_000, "--store-limit", 30 * 100_000)
    assert result.exit_status == 1
    assert "banyan_get: limit exceeded" in result.stderr
