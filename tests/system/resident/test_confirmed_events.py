"""A confirmed submission or result is in a synced log, or the command says that it is not."""

import contextlib
import json
import resource
import shutil

import pytest
from harness import BANYAN, ResidentTree, wait_until


@pytest.fixture
def tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 3, "--ppn", 1) as started:
        yield started


def read_events(log_path, event_type):
    events = map(json.loads, log_path.read_text().splitlines())
    return [event for event in events if event["type"] == event_type]


def fail_root_writes(tree):
    tree.find_root().rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))


def finish_unconfirmed_job(tree):
    """Returns the id of a job with status 3, whose result no command has returned."""
    script = "until [ -e may_exit ]; do sleep 0.02; done; exit 3"
    job_id = tree.start_detached_job("-n", 1, "sh", "-c", script)
    (tree.directory / "may_exit").touch()
    tree.wait_for_phases()
    return job_id


def test_commands_append_what_the_root_cannot_write(tree):
    log_path = tree.directory / "tree.log"
    fail_root_writes(tree)
    waited_job_id = tree.start_detached_job("-n", 1, "sh", "-c", "sleep 0.1; exit 3")
    killed_job_id = tree.start_detached_job("-n", 1, "sleep", 600)
    tree.run_command("wait", waited_job_id).assert_failure(3)
    tree.run_command("kill", killed_job_id).assert_success()
    tree.run_command("run", "-n", 1, "sh", "-c", "exit 4").assert_failure(4)
    submissions = read_events(log_path, "job_submitted")
    assert [event["job_id"] for event in submissions] == [waited_job_id, killed_job_id]
    assert [event["exit_status"] for event in read_events(log_path, "job_finished")] == [3, 143, 4]
    # The root has the original lines in memory.
    assert tree.run_command("log").assert_success().stdout.count("job_finished") == 3


def test_commands_append_nothing_that_the_root_has_written(banyan, tree):
    copy_path = shutil.copy(tree.path, tree.directory / "copy")
    for path in (tree.path, copy_path):
        result = banyan.run_job("--tree", path, "-n", 1, "true").assert_success()
        assert result.stderr == ""
    assert len(read_events(tree.directory / "tree.log", "job_finished")) == 2
    assert not (tree.directory / "copy.log").exists()


@pytest.mark.release_only  # TSan writes a file before main, which the size limit forbids.
def test_command_says_that_its_result_is_not_synced(tree):
    fail_root_writes(tree)
    prefix = ["bash", "-c", 'set -o pipefail; (ulimit -f 0; exec "$@") 2>&1 | cat >&2', "bash"]
    job_id = finish_unconfirmed_job(tree)
    result = tree.run_command("wait", job_id, prefix=prefix)
    assert result.exit_status == 3
    assert f"are not synced to the event log {tree.path}.log: File too large" in result.stderr


def test_tree_keeps_unwritten_results_if_stop_is_killed(tree):
    fail_root_writes(tree)
    job_id = finish_unconfirmed_job(tree)
    script = (
        "trap 'touch has_signal' TERM; touch is_ready; until [ -e may_end ]; do sleep 0.02; done"
    )
    tree.start_detached_job("-n", 1, "sh", "-c", script)
    wait_until((tree.directory / "is_ready").exists, "the rank has its handler")
    stop_command = tree.start_command("stop")
    wait_until((tree.directory / "has_signal").exists, "the root has the request")
    stop_command.process.kill()
    stop_command.wait_for_exit()
    (tree.directory / "may_end").touch()
    tree.wait_for_phases()
    tree.run_command("stop").assert_success()
    tree.run_command("wait", job_id).assert_failure(3)


@pytest.mark.release_only  # Its volume takes 100 s under TSan.
def test_root_keeps_unwritten_results_beyond_the_limit_on_other_events(tree):
    fail_root_writes(tree)
    first_job_id = finish_unconfirmed_job(tree)
    # Each member has a submission and a result of over 1 KiB.
    tree.run_command(
        "run", "--detach", "-n", 3, "--output", "/dev/null", "sleep", 600
    ).assert_success()
    options = ["--detach", "--no-wait", "--output", "/dev/null", "--job-name", "x" * 1000]
    tree.run_command("run", *options, "--members", 4000, "-n", 4000, "true").assert_success()
    tree.run_command("stop").assert_success()
    tree.run_command("wait", first_job_id).assert_failure(3)
    output = tree.run_command("log").assert_success().stdout
    assert output.count(" job_finished ") == 4002
    assert "of which 0 were submissions or results" in output


def test_stop_on_a_copy_reports_a_failed_append_to_the_original_log(banyan, tree):
    fail_root_writes(tree)
    job_id = finish_unconfirmed_job(tree)
    copy_path = shutil.copy(tree.path, tree.directory / "copy")
    log_path = tree.directory / "tree.log"
    while not log_path.is_dir():  # The root's next attempt to write creates the file again.
        log_path.unlink()
        with contextlib.suppress(FileExistsError):
            log_path.mkdir()
    result = banyan.start_command(BANYAN, "stop", "--tree", copy_path).wait_for_exit()
    assert f"cannot write the event log {tree.path}.log" in result.assert_success().stderr
    assert f'"job_finished","job_id":"{job_id}"' in result.stderr


def test_rotation_prefers_events_that_a_successor_has_not_repeated(tree):
    """Under the file size limit, only a part of the older file fits beside the current one."""

    def format_submissions(job_ids, year):
        common_fields = {"time": f"{year}-01-01T00:00:00.000000Z", "type": "job_submitted"}
        events = (common_fields | {"job_id": str(id_), "message": "x" * 1000} for id_ in job_ids)
        return "".join(json.dumps(event, separators=(",", ":")) + "\n" for event in events)

    log_path, previous_path = tree.directory / "tree.log", tree.directory / "tree.log.1"
    tree.find_root().rlimit(resource.RLIMIT_FSIZE, (512 << 10, resource.RLIM_INFINITY))
    previous_path.write_text(format_submissions(range(1000, 1300), 2020))
    inode = log_path.stat().st_ino
    with log_path.open("a") as log:
        log.write(format_submissions(range(1100, 1400), 2021))
    tree.run_command("run", "-n", 1, "true").assert_success()
    wait_until(lambda: previous_path.stat().st_ino == inode, "the log is rotated")
    job_ids = {int(event["job_id"]) for event in read_events(previous_path, "job_submitted")}
    assert job_ids == set(range(1000, 1400))


def test_loser_of_concurrent_starts_logs_nothing(banyan, tmp_path):
    command = [BANYAN, "start", "--tree", tmp_path / "tree", "--local-nodes", 8]
    starters = [banyan.start_command(*command, "--spawn-delay", "50ms") for _ in range(2)]
    assert sorted(starter.wait_for_exit().exit_status for starter in starters) == [0, 2]
    banyan.start_command(
        BANYAN, "stop", "--tree", tmp_path / "tree"
    ).wait_for_exit().assert_success()
    banyan.assert_no_strays()
    for event_type in ("tree_started", "tree_stopped"):
        assert len(read_events(tmp_path / "tree.log", event_type)) == 1


def test_wait_after_stop_keeps_the_report_of_the_same_job(tree):
    job_id = tree.start_detached_job("-n", 1, "true")
    tree.run_command("wait", "--report", "report", job_id).assert_success()
    report = (tree.directory / "report").read_text()
    assert json.loads(report)["job_id"] == job_id
    tree.run_command("stop").assert_success()
    tree.run_command("wait", "--report", "report", job_id).assert_success()
    assert (tree.directory / "report").read_text() == report
