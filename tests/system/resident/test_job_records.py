"""The event log accounts for confirmed jobs, also after the tree's death."""

import psutil
import pytest
from harness import ResidentTree, wait_until


@pytest.fixture
def tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, "--ppn", 1) as started:
        yield started


def read_job_ids(tree, event_type):
    return {event["job_id"] for event in tree.read_events(event_type)}


def test_dead_tree_leaves_submissions_and_results(tree):
    processes = [tree.find_root(), *tree.find_daemons()]
    successful_id = tree.start_detached_job("true")
    failed_id = tree.start_detached_job("sh", "-c", "exit 3")
    options = ["--no-wait", "--members", 5, "-n", 5]
    tree.run_command("wait", failed_id).assert_failure(3)
    lost_ids = tree.start_detached_job(*options, "sleep", 600).split()
    for process in processes:
        process.suspend()
    for process in processes:
        process.kill()
    psutil.wait_procs(processes)
    assert read_job_ids(tree, "job_submitted") == {successful_id, failed_id, *lost_ids}
    tree.run_command("wait", successful_id).assert_success()
    tree.run_command("wait", successful_id, failed_id).assert_failure(3, "exited with status 3")
    tree.run_command("wait", lost_ids[-1]).assert_failure(123, "has no result", "not running")


def test_rotation_keeps_the_events_of_unfinished_jobs(tree):
    job_id = tree.start_detached_job("sleep", 600)
    path = tree.directory / "tree.log"
    for _ in range(3):
        with path.open("a") as log:
            log.write(("x" * 1023 + "\n") * 4096)
        tree.run_command("kill", tree.start_detached_job("--no-wait", "true")).assert_success()
        wait_until(lambda: path.stat().st_size < 1 << 20, "the log is rotated")
    assert job_id in read_job_ids(tree, "job_submitted") & read_job_ids(tree, "job_started")
