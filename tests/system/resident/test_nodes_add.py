"""`banyan nodes add`, and the reserve of `--spare-nodes`."""

import contextlib
import json
import shutil

import psutil
import pytest
from harness import BANYAN, ResidentTree, wait_until
from harness.paths import BANYAN_BENCH

WAIT_FOR_GATE = "echo ready; until [ -e gate ]; do sleep 0.02; done"


@pytest.fixture
def tree(banyan, mock_ssh, tmp_path):
    with ResidentTree(banyan, tmp_path, "--ppn", 1, *mock_ssh.get_options("n[0-3]")) as started:
        yield started


def start_add(banyan, path, *arguments):
    return banyan.start_command(BANYAN, "nodes", "add", "--tree", path, *arguments)


def add_nodes(banyan, tree, *arguments):
    return start_add(banyan, tree.path, *arguments).wait_for_exit()


def list_hosts(tree, state):
    status = tree.get_status()
    return sorted(status["hosts"][node] for node in status[f"{state}_nodes"])


def list_used_hosts(tree, *options):
    tree.run_command("run", *options, "true").assert_success()
    hosts = tree.get_status()["hosts"]
    return sorted(hosts[node] for node in tree.list_jobs()[-1]["nodes"])


def kill_daemon(tree, daemon):
    dead_count = len(tree.get_status()["dead_nodes"])
    daemon.kill()
    wait_until(lambda: len(tree.get_status()["dead_nodes"]) > dead_count, "the node is dead")


def test_repaired_and_new_hosts_join_while_a_job_runs(banyan, tree):
    kill_daemon(tree, tree.find_daemons()[1])
    job = tree.start_command("run", "-n", 3, "sh", "-c", WAIT_FOR_GATE)
    job.wait_for_output("ready", 3)
    queued = tree.start_command("run", "-n", 2, "echo", "queued")
    tree.wait_for_phases("running", "queued")
    assert add_nodes(banyan, tree, "n1,n7:3").assert_success().stderr == ""
    assert queued.wait_for_exit().assert_success().stdout == "queued\n" * 2
    (tree.directory / "gate").touch()
    job.wait_for_exit().assert_success()
    assert list_hosts(tree, "live") == ["n0", "n1", "n2", "n3", "n7"]
    assert list_hosts(tree, "dead") == []
    assert tree.run_command("run", "echo").assert_success().stdout == "\n" * 7
    events = map(json.loads, tree.run_command("log", "--json").stdout.splitlines())
    assert [event["hosts"] for event in events if event["type"] == "node_added"] == ["n1, n7"]
    assert "already in the tree: n1" in add_nodes(banyan, tree, "n1").assert_success().stderr
    tree.run_command("stop").assert_success()
    assert not (tree.directory / "tree.nodes").exists()


def test_ranks_on_added_nodes_wire_up_with_the_others(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 18, "--radix", 2) as tree:
        add_nodes(banyan, tree, "--local-nodes", 21).assert_success()
        assert len(tree.find_daemons()) == 39
        for mode in ("collect", "stream"):
            options = ["--ppn", 2, "--fence-data", mode]
            wireup = [BANYAN_BENCH, "wireup", "--pattern", "all"]
            tree.run_command("run", *options, *wireup).assert_success()


def test_tree_outlives_all_nodes_and_roots_of_its_launch(banyan, tree, tmp_path):
    copy = shutil.copy(tree.path, tmp_path / "copy")
    first_root, daemons = tree.find_root(), tree.find_daemons()
    add_nodes(banyan, tree, "m0").assert_success()
    options = ["-n", 1, "--exclude", "n[0-3]"]
    attached = tree.start_command("run", *options, "sh", "-c", WAIT_FOR_GATE)
    attached.wait_for_output("ready")
    first_root.kill()
    for host, daemon in enumerate(daemons):
        kill_daemon(tree, daemon)
        add_nodes(banyan, tree, f"n{host}").assert_success()
    (tree.directory / "gate").touch()
    attached.wait_for_exit().assert_success()
    assert list_hosts(tree, "live") == ["m0", "n0", "n1", "n2", "n3"]
    banyan.start_command(BANYAN, "run", "--tree", copy, "true").wait_for_exit().assert_success()


def test_frozen_daemon_is_replaced_and_exits_when_it_resumes(banyan, tree):
    daemon = tree.find_daemons()[2]
    daemon.suspend()
    assert add_nodes(banyan, tree, "n2").assert_success().stderr == ""
    with contextlib.suppress(psutil.NoSuchProcess):
        daemon.resume()
    wait_until(lambda: daemon not in tree.find_processes(), "the old daemon exits")
    assert list_used_hosts(tree) == ["n0", "n1", "n2", "n3"]


def test_good_hosts_join_beside_a_bad_one(banyan, mock_ssh, tree):
    mock_ssh.set_login_script("bad", "echo no route >&2; exit 255")
    add_nodes(banyan, tree, "bad").assert_failure(125, "bad", "no route")
    add_nodes(banyan, tree, "good,bad").assert_failure(125, "bad", "no route")
    assert list_used_hosts(tree) == ["good", "n0", "n1", "n2", "n3"]


def test_concurrent_commands_add_each_host_once(banyan, tree):
    commands = [start_add(banyan, tree.path, hosts) for hosts in ("a", "b", "c", "c")]
    results = [command.wait_for_exit() for command in commands]
    assert [result.exit_status for result in results[:2]] == [0, 0]
    assert list_used_hosts(tree) == ["a", "b", "c", "n0", "n1", "n2", "n3"]


def test_queued_job_keeps_excluding_a_host_that_returns(banyan, tree):
    kill_daemon(tree, tree.find_daemons()[3])
    blocker = tree.start_detached_job("sh", "-c", WAIT_FOR_GATE)
    job_id = tree.start_detached_job("--no-wait", "-n", 1, "--exclude", "n3", "true")
    add_nodes(banyan, tree, "n3").assert_success()
    tree.wait_for_phases("running", "queued")
    (tree.directory / "gate").touch()
    tree.run_command("wait", blocker, job_id).assert_success()
    assert tree.list_jobs()[-1]["nodes"] != [4]


def test_reserve_replaces_dead_nodes_and_is_refilled(banyan, mock_ssh, tmp_path):
    options = ["--ppn", 1, "--spare-nodes", 1, *mock_ssh.get_options("n[0-2],spare")]
    with ResidentTree(banyan, tmp_path, *options) as tree:
        assert list_hosts(tree, "reserve") == ["spare"]
        assert list_used_hosts(tree) == ["n0", "n1", "n2"]
        tree.run_command("run", "-n", 4, "true").assert_failure(2)
        daemon = tree.find_daemons()[1]
        script = f'[ "$BANYAN_RETRY_COUNT" != 0 ] || {{ {WAIT_FOR_GATE}; }}'
        job = tree.start_command("run", "-n", 3, "--ppn", 1, "--retries", 1, "sh", "-c", script)
        job.wait_for_output("ready", 3)
        daemon.kill()
        job.wait_for_exit().assert_success()
        assert list_hosts(tree, "reserve") == []
        add_nodes(banyan, tree, "n1").assert_success()
        tree.find_root().kill()
        assert list_hosts(tree, "reserve") == ["n1"]
        assert list_used_hosts(tree) == ["n0", "n2", "spare"]


def test_resume_sees_a_tree_that_runs_only_on_added_nodes(banyan, mock_ssh, tmp_path):
    options = mock_ssh.get_options("n0")
    with ResidentTree(banyan, tmp_path, *options) as tree:
        first_root, (daemon,) = tree.find_root(), tree.find_daemons()
        add_nodes(banyan, tree, "n[1-2]").assert_success()
        kill_daemon(tree, daemon)
        first_root.kill()
        wait_until(lambda: tree.find_root().pid != first_root.pid, "a successor runs")
        tree.run_command("start", "--resume", *options).assert_failure(2, "is running")


def test_resume_follows_the_stop_of_a_dead_tree_with_added_nodes(banyan, mock_ssh, tmp_path):
    options = mock_ssh.get_options("n0")
    with ResidentTree(banyan, tmp_path, *options) as tree:
        add_nodes(banyan, tree, "n1").assert_success()
        job_id = tree.start_detached_job("true")
        tree.run_command("wait", job_id).assert_success()
        for process in banyan.find_processes():
            process.suspend()
        banyan.kill_processes()
        tree.run_command("stop").assert_success()
        tree.resume_queue(*options)
        tree.run_command("wait", job_id).assert_success()


def test_bad_requests_start_nothing(banyan, mock_ssh, tree, tmp_path_factory):
    add_nodes(banyan, tree).assert_failure(2, "HOSTS")
    add_nodes(banyan, tree, "n[9").assert_failure(2)
    add_nodes(banyan, tree, "--local-nodes", 1).assert_failure(2, "one machine")
    add_nodes(banyan, tree, "m[1-16384]").assert_failure(125, "16384")
    assert len(mock_ssh.get_contacted_hosts()) == 4
    with ResidentTree(banyan, tmp_path_factory.mktemp("local"), "--local-nodes", 2) as local_tree:
        add_nodes(banyan, local_tree, "elsewhere").assert_failure(2, "only on this machine")


def test_queued_job_excludes_a_host_that_the_tree_has_never_had(banyan, tree):
    blocker = tree.start_detached_job("sh", "-c", WAIT_FOR_GATE)
    job_id = tree.start_detached_job("--no-wait", "-n", 1, "--exclude", "NEW", "true")
    add_nodes(banyan, tree, "new.example").assert_success()
    assert list_used_hosts(tree, "-n", 1, "--priority", 1) == ["new.example"]
    (tree.directory / "gate").touch()
    tree.run_command("wait", blocker, job_id).assert_success()
    assert tree.list_jobs()[1]["nodes"] != [4]


@pytest.mark.release_only  # It waits 10 s.
def test_later_deaths_do_not_postpone_the_refusal_of_a_queued_job(banyan, tree):
    drain = banyan.start_command(BANYAN, "nodes", "drain", "--tree", tree.path, "n0")
    drain.wait_for_exit().assert_success()
    job_id = tree.start_detached_job("--no-wait", "-n", 4, "--ppn", 1, "true")
    kill_daemon(tree, tree.find_daemons()[-1])

    def replace_node():
        kill_daemon(tree, tree.find_daemons()[-1])
        add_nodes(banyan, tree, "n2").assert_success()
        return any(job["job_id"] == job_id and job["exit_status"] for job in tree.list_jobs())

    wait_until(replace_node, "the job is refused", 60)
    tree.run_command("wait", job_id).assert_failure(125, "do not fit")
