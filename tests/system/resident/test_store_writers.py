"""Detached jobs start only while some process can write the queue store."""

import resource
import shutil
import stat
import time

import pytest
from harness import ResidentTree, wait_until

HOSTS = ("--local-nodes", 3, "--ppn", 1)


@pytest.fixture
def tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, *HOSTS) as started:
        yield started


def set_root_writes(tree, are_allowed):
    limit = resource.RLIM_INFINITY if are_allowed else 0
    tree.find_root().rlimit(resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))


def hold_job(tree, *options):
    """Returns the id of a job whose start the root cannot store."""
    blocker = "until [ -e release ]; do sleep 0.02; done"
    tree.start_detached_job("-n", 3, "sh", "-c", blocker)
    job_id = tree.start_detached_job("--no-wait", "-n", 2, *options, "touch", "has_run")
    set_root_writes(tree, False)
    (tree.directory / "release").touch()
    wait_until(lambda: tree.get_status()["queue_store_failure"], "a write has failed")
    return job_id


@pytest.mark.parametrize("option", ["--launch-timeout", "--attempt-time-limit"])
def test_start_waits_for_the_store_beyond_a_timeout(tree, option):
    job_id = hold_job(tree, option, "2s")
    time.sleep(2.5)
    assert not (tree.directory / "has_run").exists()
    assert "queue store:   cannot be written" in tree.run_command("status").stdout
    tree.run_command("run", "-n", 1, "true").assert_success()
    set_root_writes(tree, True)
    tree.run_command("wait", job_id).assert_success()
    assert tree.get_status()["queue_store_failure"] is None
    assert "File too large" in tree.read_events("store_failed")[0]["message"]
    assert tree.read_events("store_recovered")


def test_warning_signal_counts_from_the_delayed_start(tree):
    """The signal is due 2 s after the start, and would kill the job if the wait counted."""
    job_id = hold_job(tree, "--attempt-time-limit", "60s", "--signal", "USR1@58s")
    time.sleep(2.5)
    set_root_writes(tree, True)
    tree.run_command("wait", job_id).assert_success()


def test_job_that_waits_for_the_store_survives_a_stop(tree):
    job_id = hold_job(tree)
    tree.run_command("stop", "--keep-queue").assert_success()
    assert not (tree.directory / "has_run").exists()
    tree.resume_queue(*HOSTS)
    tree.run_command("wait", job_id).assert_success()


@pytest.mark.parametrize("damage", ["directory", "tree-1", "jobs-1-0", "truncated_results"])
def test_tree_writes_a_damaged_store_again(tree, damage):
    finished_job = tree.start_detached_job("-n", 1, "sh", "-c", "exit 3")
    tree.run_command("wait", finished_job).assert_failure(3)
    tree.start_detached_job("-n", 3, "sleep", 600)
    queued_job = tree.start_detached_job("--no-wait", "-n", 1, "true")
    directory = tree.directory / "tree.queue"
    if damage == "directory":
        shutil.rmtree(directory.rename(tree.directory / "removed"))
    elif damage == "truncated_results":
        (directory / "results-1-0").write_bytes((directory / "results-1-0").read_bytes()[:50])
    else:
        (directory / damage).unlink()
    tree.run_command("stop", "--keep-queue").assert_success()
    (tree.directory / "tree.log").unlink()
    tree.run_command("wait", finished_job).assert_failure(3)
    tree.resume_queue(*HOSTS)
    tree.run_command("wait", queued_job).assert_success()


def test_store_process_writes_for_the_root_and_ends_with_the_tree(banyan, mock_ssh, tmp_path):
    options = ["--ssh-command", mock_ssh.path, "--hosts", "a,b,c", "--ppn", 1]
    with ResidentTree(banyan, tmp_path, *options) as tree:
        blocker = "until [ -e release ]; do sleep 0.02; done"
        tree.start_detached_job("-n", 3, "sh", "-c", blocker)
        job_id = tree.start_detached_job("--no-wait", "-n", 3, "true")
        set_root_writes(tree, False)
        (tmp_path / "release").touch()
        tree.run_command("wait", job_id).assert_success()
        assert "banyan-store" in tree.read_events("store_recovered")[0]["message"]
    wait_until(lambda: not tree.find_processes(), "the tree's processes have ended")


def test_store_inherits_the_set_group_id_bit(banyan, tmp_path):
    tmp_path.chmod(0o2770)
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1):
        assert stat.S_IMODE((tmp_path / "tree.queue").stat().st_mode) == 0o2700


def test_kill_of_a_forgotten_job_succeeds(tree):
    job_id = tree.run_command("run", "-n", 1, "printenv", "BANYAN_JOB_ID").stdout.strip()
    tree.run_command("stop", "--keep-queue").assert_success()
    tree.resume_queue(*HOSTS)
    tree.run_command("kill", job_id).assert_success()
