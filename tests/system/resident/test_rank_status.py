"""What an operator learns about ranks: their processes, stacks, resource use and ends."""

import json
import os
import re
import shutil
import signal
import sys

import psutil
import pytest
from harness import BANYAN, BUILD_DIRECTORY, ResidentTree, wait_until

GATED_EXCHANGE = BUILD_DIRECTORY / "tests/programs/gated_exchange"
# All ranks but this one wait in a fence.
LATE_RANK = 13
BLOCKED_JOB = ("--ppn", 6, GATED_EXCHANGE, "token", LATE_RANK, "gate")
RANK_COUNT = 18


@pytest.fixture
def tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--hosts", "a,b,c", "--spawn", "local") as started:
        yield started


def get_job(tree, *options):
    output = tree.run_command("status", "--json", *options).assert_success().stdout
    return json.loads(output)["trees"][0]["jobs"][0]


def wait_for_states(tree, expected_states):
    wait_until(
        lambda: [rank["state"] for rank in get_job(tree, "--ranks")["ranks"]] == expected_states,
        f"the ranks are {expected_states}",
    )


def start_blocked_job(tree):
    job = tree.start_command("run", *BLOCKED_JOB)
    job.wait_for_output("ready", RANK_COUNT)
    wait_for_states(tree, ["in_fence"] * LATE_RANK + ["sleeping"] + ["in_fence"] * 4)
    return job


def test_ranks_have_their_host_process_and_state(tree):
    script = """
        echo $BANYAN_RANK $$
        case $BANYAN_RANK in 0) ;; 1) kill -STOP $$;; *) sleep 600; true;; esac
    """
    job = tree.start_command("run", "--ppn", 1, "sh", "-c", script)
    job.wait_for_output("\n", 3)
    pids = dict(map(int, line.split()) for line in job.read_stdout().splitlines())
    wait_until(psutil.Process(pids[2]).children, "the wrapper starts its program")
    wait_for_states(tree, ["exited", "stopped", "sleeping"])
    [program] = psutil.Process(pids[2]).children()
    assert [list(rank.values()) for rank in get_job(tree, "--ranks")["ranks"]] == [
        [0, "a", None, None, "exited"],
        [1, "b", pids[1], pids[1], "stopped"],
        [2, "c", pids[2], program.pid, "sleeping"],
    ]
    table = tree.run_command("status", "--ranks").assert_success().stdout
    assert re.search(rf"2 +c +{pids[2]} +sleeping \(in process {program.pid}\)\n", table)


def test_frozen_node_hides_only_its_own_ranks(tree):
    daemon = tree.find_daemons()[2]
    tree.start_detached_job("--ppn", 1, "sleep", 600)
    daemon.suspend()
    ranks = get_job(tree, "--ranks")["ranks"]
    daemon.resume()
    assert [rank["pid"] is None for rank in ranks] == [False, False, True]
    assert (ranks[2]["host"], ranks[2]["state"]) == ("c", "unknown")


def test_cold_job_shows_its_ranks(banyan, network):
    options = {"prefix": network.launch_host.prefix}
    job = banyan.start_job("--local-nodes", 2, "sh", "-c", "echo $$; exec sleep 600", **options)
    job.wait_for_output("\n", 2)
    status = banyan.start_command(BANYAN, "status", "--ranks", "--json", **options).wait_for_exit()
    ranks = json.loads(status.assert_success().stdout)["trees"][0]["jobs"][0]["ranks"]
    assert {rank["pid"] for rank in ranks} == set(map(int, job.read_stdout().split()))
    job.process.terminate()
    job.wait_for_exit()


def start_tree_with_tracers(banyan, directory, *names):
    (directory / "bin").mkdir()
    for name in names:
        os.symlink(shutil.which(name), directory / "bin" / name)
    options = {"environment": {"PATH": str(directory / "bin")}}
    return ResidentTree(banyan, directory, "--hosts", "a,b,c", "--spawn", "local", **options)


@pytest.mark.release_only
@pytest.mark.parametrize("tracer", ["eu-stack", "gdb"])
def test_stacks_single_out_the_late_rank_and_harm_none(banyan, tmp_path, tracer):
    with start_tree_with_tracers(banyan, tmp_path, tracer) as tree:
        job = start_blocked_job(tree)
        text = tree.run_command("status", "--ranks", "--stacks").assert_success().stdout
        assert re.search(r"ranks 0-12,14-17 \(17 in all; .*\n +banyan_fence < main\n", text)
        assert re.search(r"rank 13 \(process \d+ on c\)\n +\w.* < main\n", text)
        assert len(text.splitlines()) <= 16
        (tmp_path / "gate").touch()
        job.wait_for_exit().assert_success()


def test_missing_tracer_is_named_once(banyan, tmp_path):
    with start_tree_with_tracers(banyan, tmp_path) as tree:
        start_blocked_job(tree)
        [stack] = get_job(tree, "--stacks")["stacks"]
    assert stack["ranks"] == list(range(RANK_COUNT))
    assert "neither eu-stack (elfutils) nor gdb" in stack["error"]


def test_time_limit_prints_the_state(banyan, tmp_path):
    options = ["--hosts", "a,b,c", "--spawn", "local", "--time-limit", 3]
    result = banyan.run_job(*options, *BLOCKED_JOB, cwd=tmp_path).assert_failure(124)
    assert ": rank 13 on c (node 2); in_fence: ranks 0-12,14-17 on " in result.stderr


def test_wait_prints_the_state_of_a_detached_job_at_its_time_limit(tree):
    job_id = tree.start_detached_job("-n", 1, "--time-limit", 2, "sleep", 600)
    assert "sleeping: rank 0 on " in tree.run_command("wait", job_id).assert_failure(124).stderr


@pytest.mark.release_only
def test_report_has_each_members_cpu_time_and_largest_ranks(banyan, tmp_path):
    program = """
import os, time
if (os.environ["BANYAN_MEMBER_INDEX"], os.environ["BANYAN_RANK"]) == ("1", "2"):
    data = b"x" * (200 << 20)
    while time.process_time() < 1: pass
"""
    options = ["--hosts", "a,b,c,d", "--spawn", "local", "--ppn", 2, "--members", 2]
    command = ["sh", "-c", '"$@"; true', "sh", sys.executable, "-S", "-c", program]
    banyan.run_job(*options, "--report", "report", *command, cwd=tmp_path).assert_success()
    report = json.loads((tmp_path / "report").read_text())
    small, large = report["members"]
    assert 0 < small["cpu_time_s"] < 0.9 < large["cpu_time_s"] < 2
    assert report["cpu_time_s"] == pytest.approx(small["cpu_time_s"] + large["cpu_time_s"])
    assert 0 < small["peak_memory_bytes"] < 200 << 20 < large["peak_memory_bytes"]
    largest = large["largest_ranks"][0]
    assert (largest["rank"], largest["host"], len(large["largest_ranks"])) == (2, "d", 3)
    assert 200 << 20 < largest["peak_memory_bytes"] < 250 << 20
    assert report["largest_ranks"][0] == largest | {"rank": 6}


@pytest.mark.parametrize(
    ("script", "is_out_of_memory"),
    [
        ("count_kill; kill -9 $$", True),
        ("count_kill; sh -c 'kill -9 $$'; exit $?", True),
        ("kill -9 $$", False),
    ],
    ids=["rank", "child_of_a_wrapper", "other_sigkill"],
)
def test_out_of_memory_kill_is_called_that(banyan, tmp_path, script, is_out_of_memory):
    """A file stands in for the kernel's counter."""
    (tmp_path / "vmstat").write_text("nr_free_pages 1\noom_kill 7\n")
    mount = 'mount --bind vmstat /proc/vmstat && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, "sh"]
    function = r"count_kill() { printf 'nr_free_pages 1\noom_kill 8\n' >vmstat; }; "
    result = banyan.run_job("sh", "-c", function + script, prefix=prefix, cwd=tmp_path)
    result.assert_failure(128 + signal.SIGKILL, "rank 0")
    assert ("out of memory" in result.stderr) == is_out_of_memory
