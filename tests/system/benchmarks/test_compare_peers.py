"""bench/compare_peers.py."""

import json
import sys

import pytest
from harness import BUILD_DIRECTORY
from harness.paths import PROJECT_DIRECTORY


def run_comparison(banyan, *arguments):
    script = PROJECT_DIRECTORY / "bench" / "compare_peers.py"
    return banyan.start_command(
        sys.executable, script, "--build", BUILD_DIRECTORY, *arguments
    ).wait_for_exit()


def test_speedup_is_relative_to_the_peer(banyan, tmp_path):
    json_path = tmp_path / "results.json"
    result = run_comparison(banyan, "--launchers", "banyan,hydra4", "--json", json_path, "3x2:all")
    assert result.exit_status == 0, result.stderr
    own, peer = json.loads(json_path.read_text())["summaries"]
    times_s = sorted(run["wall_time_s"] for run in own["runs"])
    assert [own["median_s"], own["worst_s"]] == times_s[1:]
    assert own["speedup"] == peer["median_s"] / own["median_s"]


def test_barrier_time_excludes_the_launch(banyan, tmp_path):
    json_path = tmp_path / "results.json"
    options = ("--launchers", "banyan,hydra4", "--runs", 1, "--json", json_path)
    run_comparison(banyan, *options, "2x2:barriers").assert_success()
    own, peer = json.loads(json_path.read_text())["summaries"]
    for summary in (own, peer):
        assert 0 < summary["median_s"] < summary["runs"][0]["wall_time_s"] / 20


def test_mpi_workload_is_compared_with_the_librarys_own_launcher(banyan, tmp_path):
    json_path = tmp_path / "results.json"
    options = ("--launchers", "banyan,banyan-mpich4,hydra4", "--runs", 1, "--json", json_path)
    run_comparison(banyan, *options, "2x1:mpi").assert_success()
    own, peer = json.loads(json_path.read_text())["summaries"]
    assert own["launcher"] == "banyan-mpich4"
    assert 0 < own["mpi_median_s"] < own["median_s"] - 0.05  # the login
    assert own["speedup"] == peer["median_s"] / own["median_s"]


@pytest.mark.parametrize(
    ("options", "expected_error"),
    [
        (("--program", "false"), "exit status 1"),
        (("--program", "sleep 100", "--timeout", 0.2), "exceeded --timeout"),
        (("--program", "sleep 100", "--max-tasks", 1), "exceeded --max-tasks"),
    ],
)
def test_failed_run_is_counted(banyan, options, expected_error):
    result = run_comparison(banyan, "--launchers", "banyan", "--runs", 1, *options, "2x1:program")
    assert result.exit_status == 1
    assert expected_error in result.stderr
    assert "1 of 1 failed" in result.stdout
