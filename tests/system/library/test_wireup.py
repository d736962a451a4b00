"""The wireup benchmark and its driver."""

import json
import sys

import pytest
from harness import BANYAN_BENCH, BUILD_DIRECTORY
from harness.paths import PROJECT_DIRECTORY

CORRUPT_RANK = BUILD_DIRECTORY / "tests" / "programs" / "corrupt_wireup_rank"
PATTERNS = ["sparse", "table", "all"]


@pytest.mark.parametrize("pattern", PATTERNS)
@pytest.mark.parametrize(
    ("node_count", "ranks_per_node", "value_size"), [(1, 1, 0), (8, 8, 2048), (5, 3, 100_001)]
)
def test_pattern_is_verified(banyan, pattern, node_count, ranks_per_node, value_size):
    result = banyan.run_job(
        *("--local-nodes", node_count, "--ppn", ranks_per_node, "--radix", 2),
        *(BANYAN_BENCH, "wireup", "--pattern", pattern, "--value-size", value_size, "--seed", 7),
    )
    assert (result.exit_status, result.stderr) == (0, "")


@pytest.mark.release_only
def test_table_in_a_huge_page_mount_is_verified(banyan):
    result = banyan.run_job(
        *("--local-nodes", 4, "--ppn", 250),
        *(BANYAN_BENCH, "wireup", "--pattern", "table", "--value-size", 10_000),
    )
    assert (result.exit_status, result.stderr) == (0, "")


@pytest.mark.parametrize("pattern", PATTERNS)
def test_one_wrong_bit_fails_the_job(banyan, pattern):
    script = '[ "$BANYAN_RANK" = 0 ] && exec "$0"; exec "$@"'
    result = banyan.run_job(
        *("--local-nodes", 2, "--ppn", 2, "--", "sh", "-c", script, CORRUPT_RANK),
        *(BANYAN_BENCH, "wireup", "--pattern", pattern),
    )
    assert result.exit_status == 1
    assert "the value of rank 0 has a wrong byte" in result.stderr


@pytest.mark.parametrize(
    "options", ["", "--pattern ring", "--pattern all --seed -1", "--pattern all --value-size 2k"]
)
def test_invalid_options_are_usage_errors(banyan, options):
    result = banyan.start_command(BANYAN_BENCH, "wireup", *options.split()).wait_for_exit()
    assert result.exit_status == 2
    assert "must be" in result.stderr


@pytest.mark.release_only  # libpmix leaks memory
@pytest.mark.parametrize("client", ["pmi1", "pmix"])
def test_driver_times_the_mpi_interfaces(banyan, client):
    result = banyan.start_command(
        *(sys.executable, PROJECT_DIRECTORY / "bench" / "wireup.py", "--client", client),
        *("--launches", 1, "--pause", 0, "--", "--local-nodes", 3, "--ppn", 2),
    ).wait_for_exit()
    assert result.assert_success().stdout.count("verified 6 ranks") == len(PATTERNS)
    assert result.stdout.count("0 of 1 failed") == len(PATTERNS)


def test_driver_alternates_builds_and_counts_failures(banyan, tmp_path):
    result = banyan.start_command(
        *(sys.executable, PROJECT_DIRECTORY / "bench" / "wireup.py"),
        *("--pattern", "table", "--launches", 3, "--pause", 0, "--json", tmp_path / "results.json"),
        *("--build", f"valid={BUILD_DIRECTORY}", "--build", f"invalid={BUILD_DIRECTORY}"),
        *("--build-options", "invalid=--radix 0", "--", "--local-nodes", 2, "--ppn", 2),
    ).wait_for_exit()
    assert result.exit_status == 1
    results = json.loads((tmp_path / "results.json").read_text())
    launches = results["launches"]
    assert [launch["build"] for launch in launches] == ["valid", "invalid"] * 3
    assert len({launch["seed"] for launch in launches}) == 6
    valid, invalid = results["summaries"]
    times_s = sorted(launch["phases_s"]["fence_2_entered"] for launch in launches[::2])
    assert (valid["median_s"], valid["worst_s"], valid["failed_count"]) == (*times_s[1:], 0)
    assert (invalid["median_s"], invalid["failed_count"]) == (None, 3)
    assert "invalid table: 3 of 3 failed" in result.stdout
