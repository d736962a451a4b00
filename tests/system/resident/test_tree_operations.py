"""Retries, drained nodes, the job list and the event log."""

import json

import psutil
import pytest
from harness import BANYAN, ResidentTree, read_variable, wait_until

WAIT_FOR_GATE = "until [ -e gate ]; do sleep 0.02; done"
FAIL_ONCE = '[ "$BANYAN_RETRY_COUNT" != 0 ]'


@pytest.fixture
def tree(banyan, mock_ssh, tmp_path):
    with ResidentTree(banyan, tmp_path, "--ppn", 1, *mock_ssh.get_options("n[0-3]")) as started:
        yield started


def parse_events(text, event_type):
    events = [json.loads(line) for line in text.splitlines()]
    return [event for event in events if event["type"] == event_type]


def list_jobs(tree):
    return json.loads(tree.run_command("jobs", "--json").assert_success().stdout)["jobs"]


def list_used_nodes(tree, *options):
    tree.run_command("run", *options, "true").assert_success()
    return list_jobs(tree)[-1]["nodes"]


def test_bad_node_is_drained_and_costs_no_member(tree):
    bad_pid = tree.find_daemons()[2].pid
    script = (
        f"echo {{member}} $BANYAN_RETRY_COUNT; [ $BANYAN_DAEMON_PID != {bad_pid} ] && sleep 0.3"
    )
    options = ["--members", 18, "-n", 18, "--retries", 1]
    result = tree.run_command("run", *options, "sh", "-c", script).assert_success()
    (event,) = tree.read_events("node_drained")
    assert (event["hosts"], tree.get_status()["drained_nodes"]) == ("n2", [2])
    retried = [job["member_index"] for job in list_jobs(tree) if job["attempt_count"] == 2]
    assert 3 <= len(retried) <= 8
    expected = [f"{index} 0" for index in range(18)] + [f"{index} 1" for index in retried]
    assert result.get_sorted_lines() == sorted(expected)


def test_bad_node_costs_one_member_without_retries(tree):
    script = f"[ $BANYAN_DAEMON_PID != {tree.find_daemons()[1].pid} ] && sleep 0.3"
    assert tree.run_command("run", "--members", 12, "-n", 12, "sh", "-c", script).exit_status == 1
    assert sorted(job["exit_status"] for job in list_jobs(tree)[1:]) == [0] * 11 + [1]
    assert list_used_nodes(tree) == [0, 1, 2, 3]


@pytest.mark.parametrize(("script", "exit_status"), [("exit 3", 3), (FAIL_ONCE, 0)])
def test_broken_program_drains_no_node(tree, script, exit_status):
    options = ["--members", 24, "-n", 24, "--retries", 2]
    assert tree.run_command("run", *options, "sh", "-c", script).exit_status == exit_status
    assert {job["attempt_count"] for job in list_jobs(tree)} == {3 if exit_status else 2}
    assert tree.get_status()["drained_nodes"] == []


@pytest.mark.parametrize("pattern", ["out.%t", "out.0"])
def test_each_attempt_keeps_its_files(tree, pattern):
    script = 'echo "$BANYAN_RETRY_COUNT $BANYAN_DAEMON_PID"; [ "$BANYAN_RETRY_COUNT" = 2 ]'
    options = ["-n", 1, "--retries", 5, "--output", pattern]
    tree.run_command("wait", tree.start_detached_job(*options, "sh", "-c", script)).assert_success()
    names = ["out.0", "out.0.retry1", "out.0.retry2"]
    rows = [(tree.directory / name).read_text().split() for name in names]
    assert [row[0] for row in rows] == ["0", "1", "2"]
    assert len({row[1] for row in rows}) == 3


def test_cold_retry_runs_elsewhere_with_the_same_input(banyan, tmp_path):
    content = "".join(f"{index}\n" for index in range(200_000))
    (tmp_path / "input").write_text(content)
    script = f"cat >copy.{{member}}.$BANYAN_RETRY_COUNT; [ {{member}} = 1 ] || {FAIL_ONCE}"
    options = ["--local-nodes", 2, "--members", 2, "-n", 2, "--retries", 1, "--log", "log"]
    with (tmp_path / "input").open() as stdin:
        result = banyan.run_job(*options, "sh", "-c", script, stdin=stdin, cwd=tmp_path)
    assert "member 0: retry 1 of 1 follows: rank 0" in result.assert_success().stderr
    is_complete = [(tmp_path / f"copy.0.{count}").read_text() == content for count in (0, 1)]
    assert is_complete == [True, True]
    starts = parse_events((tmp_path / "log").read_text(), "job_started")
    assert [event["nodes"] for event in starts] == ["0", "1", "1"]
    text = banyan.start_command(BANYAN, "log", tmp_path / "log").wait_for_exit().stdout
    assert text.count("job_finished") == 2


def test_job_with_long_input_is_not_retried(banyan, tmp_path):
    (tmp_path / "input").write_bytes(bytes(5 << 20))
    with (tmp_path / "input").open() as stdin:
        result = banyan.run_job("-n", 1, "--retries", 1, "sh", "-c", "wc -c; exit 4", stdin=stdin)
    assert result.assert_failure(4, "no retry", "4 MiB").stdout == f"{5 << 20}\n"


def test_job_that_a_user_or_its_time_limit_ends_is_not_retried(tree):
    job_id = tree.start_detached_job("-n", 1, "--retries", 3, "sleep", 600)
    tree.run_command("kill", job_id).assert_success()
    result = tree.run_command("run", "-n", 1, "--retries", 3, "--time-limit", "0.3s", "sleep", 600)
    assert result.exit_status == 124
    outcomes = [(job["attempt_count"], job["exit_status"]) for job in list_jobs(tree)]
    assert outcomes == [(1, 143), (1, 124)]


def test_retry_waits_for_the_ranks_of_a_lost_node(tree):
    script = f"exec 9>lock; flock -n 9 || exit 99; {FAIL_ONCE} || exec sleep 600"
    job = tree.start_command("run", "-n", 1, "--retries", 1, "sh", "-c", script)
    daemon = psutil.Process(int(read_variable(job.find_rank(0), "BANYAN_DAEMON_PID")))
    daemon.suspend()
    wait_until(lambda: "retry 1 of 1" in job.read_stderr(), "the node is declared dead")
    tree.run_command("run", "-n", 1, "true").assert_success()
    tree.find_root().kill()
    job.wait_for_exit().assert_success()


def test_queued_members_outlive_their_submitter_and_the_root(tree):
    tree.start_detached_job("sh", "-c", WAIT_FOR_GATE)
    options = ["--members", 6, "-n", 6, "--job-name", "forecast"]
    job_ids = tree.start_detached_job("--no-wait", *options, "touch", "a{member}").split()
    submitter = tree.start_command("run", "--detach", *options, "touch", "b{member}")
    wait_until(lambda: "6 of 6 members are waiting" in submitter.read_stderr(), "they are queued")
    submitter.process.kill()
    job_ids += submitter.wait_for_exit().stdout.split()
    tree.find_root().kill()
    jobs = list_jobs(tree)[1:]
    assert [(job["job_id"], job["name"], job["phase"], job["start_time"]) for job in jobs] == [
        (job_id, "forecast", "queued", None) for job_id in job_ids
    ]
    (tree.directory / "gate").touch()
    tree.run_command("wait", *job_ids).assert_success()
    assert len(list(tree.directory.glob("[ab][0-5]"))) == 12
    for job in list_jobs(tree):
        assert job["submission_time"] <= job["start_time"] <= job["end_time"]
        assert (job["phase"], job["exit_status"]) == ("finished", 0)
    assert tree.run_command("jobs").assert_success().stdout.count(" forecast ") == 12
    tree.run_command("run", "--detach", "--no-wait", "--ppn", 2, "true").assert_failure(125, "fit")


def test_drained_and_excluded_nodes_get_no_job(banyan, tree):
    def change_nodes(action, *arguments):
        command = [BANYAN, "nodes", action, "--tree", tree.path, *arguments]
        return banyan.start_command(*command).wait_for_exit()

    assert list_used_nodes(tree, "--exclude", "n[0-1]") == [2, 3]
    change_nodes("drain", "n[1-2]").assert_success()
    change_nodes("drain", "n1,n9").assert_failure(2, "n9")
    tree.find_root().kill()
    assert list_used_nodes(tree) == [0, 3]
    large = tree.start_command("run", "-n", 3, "true")
    wait_until(lambda: "drained nodes" in large.read_stderr(), "the large job waits")
    tree.start_detached_job("-n", 1, "--exclude", "n0", "sh", "-c", WAIT_FOR_GATE)
    excluding = tree.start_command("run", "-n", 1, "--exclude", "n0", "true")
    tree.wait_for_phases("running", "queued", "queued")
    (tree.directory / "gate").touch()
    excluding.wait_for_exit().assert_success()
    assert list_jobs(tree)[-1]["hosts"] == ["n3"]
    change_nodes("resume", "--node-indexes", 2).assert_success()
    large.wait_for_exit().assert_success()
    assert [event["hosts"] for event in tree.read_events("node_resumed")] == ["n2"]


def test_kill_sends_any_signal(tree):
    script = (
        "trap 'echo usr1 >>signals' USR1; trap '' TERM; touch ready; while :; do sleep 0.02; done"
    )
    job_id = tree.start_detached_job("-n", 1, "sh", "-c", script)
    wait_until((tree.directory / "ready").exists, "the rank has its handlers")
    tree.run_command("kill", "--signal", "SIGUSR1", job_id).assert_success()
    wait_until((tree.directory / "signals").exists, "the signal arrives")
    tree.run_command("kill", "--signal", "NOSUCH", job_id).assert_failure(2, "NOSUCH")
    tree.run_command("kill", "-s", 9, job_id).assert_success()
    tree.run_command("wait", job_id).assert_failure(137, "banyan kill")
    tree.run_command("kill", "-s", "usr1", job_id).assert_failure(125, "not running")


def test_log_has_the_causes_of_a_dead_tree(tree):
    daemons = tree.find_daemons()
    tree.run_command("run", "--log", "own", "-n", 1, "false").assert_failure(1)
    (event,) = parse_events((tree.directory / "own").read_text(), "job_finished")
    assert "status 1: rank 0" in event["message"]
    daemons[3].kill()
    wait_until(lambda: tree.get_status()["dead_nodes"] == [3], "node 3 is dead")
    tree.run_command("run", "-n", 4, "true").assert_failure(125, "only 3 of the tree's 4 nodes")
    tree.run_command("run", "-n", 5, "true").assert_failure(2, "4 slot")
    tree.find_root().kill()
    root = tree.find_root()
    for daemon in daemons[1:3]:
        daemon.kill()
    wait_until(lambda: not root.is_running(), "the root has no quorum")
    assert tree.read_events("node_failed")[0]["hosts"] == "n3"
    assert len(tree.read_events("root_elected")) == 1
    # The root's event comes first, because the end of its host's lease kills it.
    root_event, node_event = tree.read_events("lease_expiring")
    assert "quorum" in root_event["message"]
    assert node_event["nodes"] == "0"
    tree.run_command("stop").assert_success()
    assert "node_failed" in tree.run_command("log").assert_success().stdout


def test_log_is_bounded(tree):
    path = tree.directory / "tree.log"
    tree.run_command("log").assert_success()
    old_line = json.dumps({"time": "2000", "type": "old"}, separators=(",", ":")) + "\n"
    for _ in range(2):
        with path.open("a") as log:
            log.write(old_line * ((4 << 20) // len(old_line)))
        tree.run_command("run", "true").assert_success()
        # `run` waits at most 4 s for the log's writer, which reads the old lines first.
        wait_until(lambda: not path.exists() or path.stat().st_size < 1 << 20, "the log is rotated")
        assert len(tree.read_events("old")) == 1
    assert sum(file.stat().st_size for file in tree.directory.glob("tree.log*")) < (4 << 20) + 9999
    assert len(tree.read_events("job_finished")) >= 1


def test_root_keeps_the_events_that_it_cannot_write(banyan, tmp_path):
    (tmp_path / "link").symlink_to("target")
    with ResidentTree(banyan, tmp_path) as tree:
        (tmp_path / "link").replace(tmp_path / "tree.log")
        tree.run_command("run", "true").assert_success()
        assert len(tree.read_events("job_finished")) == 1
    assert not (tmp_path / "target").exists()
