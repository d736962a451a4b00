"""What `run`, `wait`, the report and the event log say about a job is the same, and complete."""

import json
from pathlib import Path

import pytest
from harness import BANYAN, ResidentTree, wait_until


@pytest.fixture
def tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 3, "--ppn", 1) as started:
        yield started


def test_write_error_on_stdout_is_the_result_in_the_tree(tree):
    prefix = ["sh", "-c", 'exec "$@" >/dev/full', "sh"]
    for _ in range(10):
        tree.run_command("run", "-n", 1, "echo", "x", prefix=prefix).assert_failure(125, "stdout")
    assert [event["exit_status"] for event in tree.read_events("job_finished")] == [125] * 10


@pytest.mark.parametrize(("output_path", "exit_status"), [("/dev/full", 125), ("/dev/null", 0)])
def test_log_of_a_cold_launch_follows_the_last_write(banyan, tmp_path, output_path, exit_status):
    prefix = ["sh", "-c", f'exec "$@" >{output_path}', "sh"]
    for _ in range(10):
        result = banyan.run_job("-n", 1, "--log", tmp_path / "log", "echo", "x", prefix=prefix)
        assert result.exit_status == exit_status
        events = map(json.loads, (tmp_path / "log").read_text().splitlines())
        statuses = [event["exit_status"] for event in events if event["type"] == "job_finished"]
        assert statuses == [exit_status]


def test_warning_outlives_the_root_and_the_tree(tree):
    script = "touch started; until [ -e may_exit ]; do sleep 0.02; done"
    job_id = tree.start_detached_job("-n", 1, "--bind-to", "verbose", "sh", "-c", script)
    wait_until((tree.directory / "started").exists, "the rank runs")
    tree.run_command("jobs").assert_success()  # follows a commit
    tree.find_root().kill()
    (tree.directory / "may_exit").touch()
    result = tree.run_command("wait", "--report", "report", job_id).assert_success()
    (warning,) = json.loads(Path(tree.directory, "report").read_text())["warnings"]
    assert warning in result.stderr
    assert warning in tree.read_events("job_finished")[0]["message"]


def test_resume_refuses_a_dead_node_and_resumes_the_others(banyan, tree):
    def run_nodes_command(action):
        command = [BANYAN, "nodes", action, "--tree", tree.path, "--node-indexes", "1-2"]
        return banyan.start_command(*command).wait_for_exit()

    daemon = tree.find_daemons()[2]
    run_nodes_command("drain").assert_success()
    daemon.kill()
    wait_until(lambda: tree.get_status()["dead_nodes"] == [2], "node 2 is dead")
    expected_message = "(node(s) 2): a dead node returns only through `banyan nodes add`"
    run_nodes_command("resume").assert_failure(125, expected_message)
    assert tree.get_status()["drained_nodes"] == []
    assert [event["nodes"] for event in tree.read_events("node_resumed")] == ["1"]
