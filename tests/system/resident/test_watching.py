"""`log --follow`, `wait --any`, `kill --name`, and the slots in `status`."""

import resource
import signal
import subprocess
import time

import pytest
from harness import BANYAN, ResidentTree


@pytest.fixture
def tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 3, "--ppn", 2) as started:
        yield started


def start_waiting_job(tree, name, exit_status=0, *options):
    script = f"until [ -e {name} ]; do sleep 0.02; done; exit {exit_status}"
    return tree.start_detached_job("-n", 1, "--job-name", name, *options, "sh", "-c", script)


@pytest.mark.release_only  # Its volume takes 25 s under TSan.
def test_follow_prints_each_event_once_across_rotations_and_a_failover(tree):
    follower = tree.start_command("log", "--follow", "--json")
    follower.wait_for_output("tree_started")
    # The root fails each member at once, because it exceeds a node's slots. They fill 5 MiB.
    options = ["--detach", "--output", "none", "--job-name", "x" * 2000, "--ppn", 3]
    tree.run_command("run", *options, "--members", 1100, "-n", 3300, "true")
    assert (tree.directory / "tree.log.1").exists()
    follower.wait_for_output("job_finished", 1100)
    tree.find_root().kill()
    follower.wait_for_output("root_recovered")
    tree.run_command("stop").assert_success()
    lines = follower.wait_for_exit().assert_success().get_sorted_lines()
    assert lines == tree.run_command("log", "--json").assert_success().get_sorted_lines()


def test_follow_prints_the_events_that_only_the_root_has(tree):
    follower = tree.start_command("log", "--follow")
    tree.find_root().rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    tree.run_command("run", "-n", 1, "true").assert_success()
    follower.wait_for_output("job_started")
    tree.kill_processes()
    assert follower.wait_for_exit().assert_success().stdout.count("job_finished") == 1


def test_follow_ends_with_its_reader(tree):
    follower = tree.start_command("log", "--follow", stdout=subprocess.PIPE)
    assert b"tree_started" in follower.process.stdout.readline()
    follower.process.stdout.close()
    assert follower.wait_for_exit().exit_status == -signal.SIGPIPE


def test_follow_continues_while_a_file_may_have_a_writer(banyan, tree, tmp_path):
    """No file changes for longer than the 2 s after which one without a writer counts as ended."""
    script = "echo ready; until [ -e release ]; do sleep 0.02; done"
    jobs = [
        banyan.start_job("--log", "cold.log", "sh", "-c", script, cwd=tmp_path),
        tree.start_command("run", "-n", 1, "--log", "resident.log", "sh", "-c", script),
    ]
    for job in jobs:
        job.wait_for_output("ready")
    (tmp_path / "remote.log").write_text(
        '{"time":"2027-01-01T00:00:00.000000Z","type":"tree_started","source":"other-host:1"}\n'
    )
    followers = [
        banyan.start_command(BANYAN, "log", "--follow", tmp_path / f"{name}.log")
        for name in ("cold", "resident", "tree", "remote")
    ]
    time.sleep(3)
    assert [follower.process.poll() for follower in followers] == [None] * 4
    (tmp_path / "release").touch()
    for job in jobs:
        job.wait_for_exit().assert_success()
    tree.run_command("stop").assert_success()
    for follower in followers[:3]:
        assert "job_finished" in follower.wait_for_exit().assert_success().stdout
    followers[3].process.terminate()
    followers[3].wait_for_exit()


def test_follow_ends_with_a_cold_launch(banyan, tmp_path):
    script = "echo ready; until [ -e release ]; do sleep 0.02; done"
    job = banyan.start_job("--log", "log", "sh", "-c", script, cwd=tmp_path)
    job.wait_for_output("ready")
    follower = banyan.start_command(BANYAN, "log", "-f", tmp_path / "log")
    follower.wait_for_output("job_started")
    (tmp_path / "release").touch()
    job.wait_for_exit().assert_success()
    assert "job_finished" in follower.wait_for_exit().assert_success().stdout


def test_wait_any_returns_one_job_and_its_status(tree):
    jobs = [
        start_waiting_job(tree, name, status) for name, status in [("a", 0), ("b", 3), ("c", 0)]
    ]
    waiter = tree.start_command("wait", "--any", *jobs)
    tree.find_root().kill()
    (tree.directory / "b").touch()
    assert waiter.wait_for_exit().assert_failure(3).stdout == f"{jobs[1]}\n"
    (tree.directory / "a").touch()
    tree.run_command("wait", jobs[0]).assert_success()
    assert tree.run_command("wait", "--any", *jobs).assert_success().stdout == f"{jobs[0]}\n"
    assert tree.run_command("wait", "--any", jobs[2], 5).assert_failure(125).stdout == "5\n"
    tree.kill_processes()
    result = tree.run_command("wait", "--any", jobs[2], jobs[1])
    assert result.assert_failure(3).stdout == f"{jobs[1]}\n"
    assert tree.run_command("wait", "--any", jobs[2]).assert_failure(123).stdout == ""


def test_kill_name_ends_only_the_jobs_of_that_name(tree):
    other_job = start_waiting_job(tree, "model2")
    options = ["--no-wait", "--job-name", "model", "--members", 8, "-n", 8]
    members = tree.start_detached_job(*options, "sleep", 600).split()
    tree.run_command("kill", "--name", "model", members[7], other_job).assert_success()
    assert len(tree.get_status()["jobs"]) == 8
    # A signal that does not end a job is only for those that have ranks.
    tree.run_command("kill", "--name", "model", "--signal", "CONT").assert_success()
    for _ in range(2):
        tree.run_command("kill", "--name", "model").assert_success()
    jobs = tree.list_jobs()
    assert [job["exit_status"] for job in jobs] == [None] + [143] * 8
    assert [job["attempt_count"] for job in jobs[6:]] == [0, 0, 0]
    tree.run_command("kill", "--name", "mode").assert_failure(125, 'no job has the name "mode"')
    tree.run_command("kill").assert_failure(2, "--name")


def test_status_counts_used_and_free_slots(banyan, tree):
    tree.start_detached_job("--ppn", 1, "-n", 2, "sleep", 600)
    command = [BANYAN, "nodes", "drain", "--tree", tree.path, "--node-indexes", 0]
    banyan.start_command(*command).wait_for_exit().assert_success()
    status = tree.get_status()
    assert (status["used_slots"], status["free_slots"]) == ([1, 1, 0], [0, 1, 2])
    assert (status["used_slot_count"], status["free_slot_count"]) == (2, 3)
    assert "slots:         2 used, 3 free" in tree.run_command("status").assert_success().stdout
