"""`banyan start`, the tree file, and how clients find the root."""

import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import BANYAN, ResidentTree, wait_until

# Never edit these files: every release must open them. A new format version adds a file.
STORED_TREE_FILES = sorted((Path(__file__).parents[1] / "fixtures").glob("tree-format-*.json"))
# Prints the incarnation that a client asks for at each endpoint of the stored files.
MOCK_TREE = """
import socket
endpoints = [("127.0.0.1", 40001), ("127.0.0.2", 40002), ("127.0.0.3", 40003)]
listeners = [socket.create_server(endpoint) for endpoint in endpoints]
print("ready", flush=True)
for listener in listeners:
    with listener, listener.accept()[0] as connection:
        print(connection.recv(16, socket.MSG_WAITALL)[:7:-1].hex())
"""


def run_command(banyan, *arguments, **options):
    return banyan.start_command(BANYAN, *arguments, **options).wait_for_exit()


@pytest.mark.parametrize("stored_path", STORED_TREE_FILES, ids=lambda path: path.stem)
def test_stored_tree_file_opens(banyan, network, tmp_path, stored_path):
    path = Path(shutil.copy(stored_path, tmp_path))
    path.chmod(0o600)
    prefix = network.launch_host.prefix
    mock = banyan.start_command(sys.executable, "-c", MOCK_TREE, prefix=prefix)
    mock.wait_for_output("ready")
    run_command(banyan, "status", "--tree", path, prefix=prefix).assert_failure(125, "not running")
    incarnations = mock.wait_for_exit().assert_success().stdout.split()[1:]
    assert incarnations == ["fedcba9876543210", "0000000000000002", "8000000000000003"]


def test_start_creates_a_private_file_and_releases_its_streams(banyan, tmp_path):
    path = tmp_path / "tree"
    path.touch(0o666)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    starter = banyan.start_command(BANYAN, "start", "--tree", path, umask=0, **pipes)
    assert starter.process.communicate(timeout=30) == (b"", b"")
    run_command(banyan, "log", "--tree", path).assert_success()
    modes = {file.name: file.stat().st_mode & 0o777 for file in tmp_path.iterdir()}
    assert modes == {"tree": 0o600, "tree.log": 0o600, "tree.queue": 0o700}
    run_command(banyan, "start", "--tree", path).assert_failure(2, "exists", "banyan stop")
    path.chmod(0o640)
    banyan.run_job("--tree", path, "true").assert_failure(2, "0640", "chmod 600")
    path.chmod(0o600)
    path.write_text(json.dumps(json.loads(path.read_text()), indent="\t"), newline="\r\n")
    banyan.run_job("--tree", path, "true").assert_success()
    run_command(banyan, "stop", "--tree", path).assert_success()


@pytest.mark.parametrize(
    ("content", "expected_text"),
    [
        ("node1\nnode2\n", "not a tree file"),
        ('{"format_version": 2}', "format_version is 2"),
        ('{"format_version": 1}', "'key'"),
        pytest.param("[" * 100_000, "nested too deeply", id="nested"),
    ],
)
def test_other_file_is_refused_and_kept(banyan, tmp_path, content, expected_text):
    path = tmp_path / "tree"
    path.touch(0o600)
    path.write_text(content)
    run_command(banyan, "stop", "--tree", path).assert_failure(2, str(path), expected_text)
    run_command(banyan, "start", "--tree", path).assert_failure(2, "exists")
    assert path.read_text() == content


def test_wrong_key_runs_nothing(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2) as tree:
        path = tmp_path / "copy"
        path.touch(0o600)
        path.write_text(json.dumps(json.loads(tree.path.read_text()) | {"key": "00" * 32}))
        result = banyan.run_job("--tree", path, "echo", "started")
        assert result.assert_failure(125, "another key").stdout == ""


def test_local_client_needs_no_port_and_checks_every_node(banyan, tmp_path):
    path = tmp_path / "copy"
    path.touch(0o600)
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2) as tree:
        content = json.loads(tree.path.read_text())
        content["root"]["port"] = 0
        path.write_text(json.dumps(content))
        banyan.run_job("--tree", path, "true").assert_success()
        content["nodes"][1]["port"] = -1
        path.write_text(json.dumps(content, separators=(",", ":")) + "\n")
        banyan.run_job("--tree", path, "true").assert_failure(2, "a port is not an integer")


def test_failed_start_leaves_no_file(banyan, mock_ssh, tmp_path):
    mock_ssh.set_login_script("bad", "exit 255")
    options = ["--tree", tmp_path / "tree", *mock_ssh.get_options("good,bad")]
    run_command(banyan, "start", *options).assert_failure(125, "host bad")
    assert not list(tmp_path.iterdir())
    run_command(banyan, "start", "--tree", "/nonexistent/tree").assert_failure(2, "cannot create")


def test_interrupted_start_leaves_nothing(banyan, mock_ssh, tmp_path):
    mock_ssh.set_login_script("slow", "exec sleep 600")
    options = ["--tree", tmp_path / "tree", *mock_ssh.get_options("fast,slow")]
    starter = banyan.start_command(BANYAN, "start", *options)
    wait_until(lambda: "slow" in mock_ssh.get_contacted_hosts(), "the launch begins")
    starter.process.kill()
    banyan.assert_no_strays()
    assert not list(tmp_path.iterdir())


def test_spare_node_replaces_a_bad_host(banyan, mock_ssh, tmp_path):
    mock_ssh.set_login_script("bad", "exit 255")
    options = ["--spare-nodes", 1, *mock_ssh.get_options("good:1,bad:2,spare:4")]
    with ResidentTree(banyan, tmp_path, *options) as tree:
        assert tree.get_status()["hosts"] == ["good", "spare"]
        assert tree.run_command("run", "echo").assert_success().stdout == "\n" * 5


def test_stop_removes_the_file_of_a_dead_tree(banyan, network, tmp_path):
    tree = ResidentTree(banyan, tmp_path, "--local-nodes", 3, prefix=network.launch_host.prefix)
    banyan.kill_processes()
    tree.run_command("run", "true").assert_failure(125, "not running")
    tree.run_command("stop").assert_success()
    assert not tree.path.exists()


def test_commands_follow_the_root_through_two_failovers(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 5) as tree:
        finished_id = tree.start_detached_job("-n", 1, "true")
        tree.run_command("wait", finished_id).assert_success()
        script = "echo before; until [ -e gate ]; do sleep 0.02; done; echo after; exit 6"
        running_id = tree.start_detached_job("-n", 1, "--output", "out.%t", "sh", "-c", script)
        sleeping_id = tree.start_detached_job("sleep", 600)
        waiter = tree.start_command("wait", running_id)
        for _ in range(2):
            attached = tree.start_command("run", "sleep", 600)
            attached.find_rank(4)
            tree.find_root().kill()
            tree.wait_for_phases("running", "running", "running")
            attached.process.terminate()
            attached.wait_for_exit().assert_failure(143, "SIGTERM")
            assert not attached.find_processes()
        tree.run_command("kill", sleeping_id).assert_success()
        (tmp_path / "gate").touch()
        waiter.wait_for_exit().assert_failure(6, "status 6")
        assert (tmp_path / "out.0").read_text() == "before\nafter\n"
        tree.run_command("wait", finished_id).assert_success()
        tree.run_command("run", "true").assert_success()


def test_job_outlasts_a_short_outage_of_its_launcher_but_not_its_loss(banyan, network, tmp_path):
    client_host = network.add_host()
    options = ["--local-nodes", 2, "--interface", "bridge0"]
    with ResidentTree(banyan, tmp_path, *options, prefix=network.launch_host.prefix) as tree:
        script = "while echo line; do sleep 0.1; done"
        job = tree.start_command("run", "-n", 1, "sh", "-c", script, prefix=client_host.prefix)
        job.wait_for_output("line")
        network.set_connected(client_host, False)
        time.sleep(3)
        network.set_connected(client_host, True)
        job.wait_for_output("line", 50)
        network.set_connected(client_host, False)
        job.wait_for_exit().assert_failure(123, "silent")
        tree.wait_for_phases()
