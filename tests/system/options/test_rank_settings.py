"""The ranks' limits, umask, CPUs and output files."""

import json
import os
import stat

import pytest

CPUS = sorted(os.sched_getaffinity(0))[-2:]
PRINT_AFFINITY = ["/usr/bin/python3", "-c", "import os; print(sorted(os.sched_getaffinity(0)))"]
PRINT_BOTH_STREAMS = ["sh", "-c", "echo out$BANYAN_RANK; echo error$BANYAN_RANK >&2"]


@pytest.fixture
def two_cpus(network):
    """A command prefix. CPU reservations are per network namespace."""
    if len(CPUS) < 2:
        pytest.skip("requires two CPUs")
    return [*network.launch_host.prefix, "taskset", "--cpu-list", ",".join(map(str, CPUS))]


def parse_masks(result):
    return sorted(json.loads(line) for line in result.assert_success().stdout.splitlines())


def test_soft_limits_and_umask_reach_remote_ranks(banyan, mock_ssh):
    mock_ssh.set_login_script("a", "ulimit -S -s 4096; ulimit -S -n 512; umask 077")
    prefix = ["sh", "-c", 'ulimit -S -s 16384; ulimit -S -n 256; umask 002; exec "$@"', "sh"]
    script = "ulimit -s; ulimit -n; umask"
    result = banyan.run_job(*mock_ssh.get_options("a"), "sh", "-c", script, prefix=prefix)
    assert result.assert_success().stdout.split() == ["16384", "256", "0002"]
    assert result.stderr == ""


def test_lower_hard_limit_clamps_with_one_warning(banyan, mock_ssh):
    for index in range(1, 4):
        mock_ssh.set_login_script(f"n{index}", "ulimit -s 8000")
    options = [*mock_ssh.get_options("n[1-4]"), "--ppn", 2]
    result = banyan.run_job(
        *options, "sh", "-c", "ulimit -s", prefix=["prlimit", "--stack=9216000:"]
    )
    assert result.assert_success().get_sorted_lines() == ["8000"] * 6 + ["9000"] * 2
    [warning] = result.stderr.splitlines()
    assert "n[1-3]" in warning
    assert "stack size" in warning


def test_error_of_many_nodes_is_printed_once_with_a_host_range(banyan):
    result = banyan.run_job("--spawn", "local", "--hosts", "n[001-040]", "no-such-program")
    result.assert_failure(127, "n[001-040] (nodes 0-39)")


@pytest.mark.parametrize("options", ["", "--bind-to none --cpus-per-rank 1"])
def test_unbound_ranks_keep_the_mask_of_taskset(banyan, two_cpus, options):
    result = banyan.run_job("-n", 2, *options.split(), *PRINT_AFFINITY, prefix=two_cpus)
    assert parse_masks(result) == [CPUS, CPUS]


@pytest.mark.parametrize(("ranks_per_node", "expected_slack_ns"), [(1, 50_000), (4, 200_000)])
def test_timer_slack_grows_with_ranks_per_cpu(banyan, two_cpus, ranks_per_node, expected_slack_ns):
    arguments = ["--local-nodes=2", "--ppn", ranks_per_node, "cat", "/proc/self/timerslack_ns"]
    result = banyan.run_job(*arguments, prefix=two_cpus).assert_success()
    assert result.stdout == 2 * ranks_per_node * f"{expected_slack_ns}\n"


@pytest.mark.parametrize(
    "options",
    [
        "-n 2 --bind-to hwthread",
        "-n 2 --cpu-bind depth --depth 1",
        "--local-nodes 2 --map-by numa:PE=1 --bind-to hwthread",
        "-n 2 --members 2 --hint multithread",
    ],
)
def test_bound_ranks_get_disjoint_cpus_within_the_mask_of_taskset(
    banyan, two_cpus, tmp_path, options
):
    # A member that has ended releases its CPU, so each rank waits until both run.
    script = 'touch $$.rank; until [ $(ls *.rank | wc -l) = 2 ]; do sleep 0.01; done; exec "$@"'
    command = ["sh", "-c", script, "sh", *PRINT_AFFINITY]
    result = banyan.run_job(*options.split(), *command, prefix=two_cpus, cwd=tmp_path)
    assert parse_masks(result) == [CPUS[:1], CPUS[1:]]


def test_two_bound_jobs_get_disjoint_cpus_and_a_third_is_unbound(banyan, two_cpus):
    options = ["--bind-to", "hwthread"]
    jobs = [banyan.start_job(*options, "sleep", 600, prefix=two_cpus) for _ in range(2)]
    assert sorted(job.find_rank(0).cpu_affinity() for job in jobs) == [CPUS[:1], CPUS[1:]]
    result = banyan.run_job(*options, *PRINT_AFFINITY, prefix=two_cpus)
    assert parse_masks(result) == [CPUS]
    assert "not bound" in result.stderr
    for job in jobs:
        job.process.terminate()
        job.wait_for_exit()
    assert banyan.run_job(*options, "-n", 2, "true", prefix=two_cpus).assert_success().stderr == ""


def test_output_file_per_rank(banyan, mock_ssh, tmp_path):
    directory = tmp_path / "50%t"
    directory.mkdir()
    (directory / "000.0%").write_text("previous content\n" * 9)
    mock_ssh.set_login_script("b", "umask 077")
    options = [*mock_ssh.get_options("a,b"), "--output", "%3t.%n%%"]
    result = banyan.run_job(*options, *PRINT_BOTH_STREAMS, cwd=directory, umask=0o002)
    assert result.assert_success().stdout == result.stderr == ""
    assert (directory / "000.0%").read_text() == "out0\nerror0\n"
    assert (directory / "001.1%").read_text() == "out1\nerror1\n"
    assert stat.S_IMODE((directory / "001.1%").stat().st_mode) == 0o664


def test_shared_output_file_and_separate_error_files(banyan, tmp_path):
    options = ["--local-nodes", 2, "-l", "--output", "out", "--error", "error.%t"]
    banyan.run_job(*options, *PRINT_BOTH_STREAMS, cwd=tmp_path).assert_success()
    assert sorted((tmp_path / "out").read_text().splitlines()) == ["0: out0", "1: out1"]
    assert (tmp_path / "error.1").read_text() == "error1\n"


def test_output_file_that_cannot_be_created_starts_no_rank(banyan, tmp_path):
    (tmp_path / "0").mkdir()
    result = banyan.run_job("--local-nodes", 2, "--output", "%t/out", "echo", "text", cwd=tmp_path)
    result.assert_failure(125, "node 1", "%t/out")
    assert (tmp_path / "0" / "out").read_text() == ""


@pytest.mark.parametrize("command", [["yes"], ["printf", "no newline"]])
def test_full_output_file_fails_the_job(banyan, command):
    result = banyan.run_job("-n", 2, "--output", "/dev/full", *command)
    result.assert_failure(125, "/dev/full", "No space")
