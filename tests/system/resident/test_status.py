"""`banyan status`. Without --tree it runs in a network namespace, which hides other tests' jobs."""

import contextlib
import json
import os
import re
import sys

import pytest
from harness import BANYAN, BUILD_DIRECTORY, Namespace, ResidentTree, read_variable, wait_until

GATED_EXCHANGE = BUILD_DIRECTORY / "tests/programs/gated_exchange"


@pytest.fixture
def options(network, tmp_path):
    return {"prefix": network.launch_host.prefix, "cwd": tmp_path}


def run_status(banyan, options, *arguments):
    return banyan.start_command(BANYAN, "status", *arguments, **options).wait_for_exit()


def get_trees(banyan, options):
    return json.loads(run_status(banyan, options, "--json").assert_success().stdout)["trees"]


def start_blocked_job(banyan, options):
    """All of 16 ranks but rank 13 are in a fence, until the file `gate` exists."""
    placement = ["--local-nodes", 8, "--ppn", 2, "--radix", 2]
    job = banyan.start_job(*placement, GATED_EXCHANGE, "token", 13, "gate", **options)
    job.wait_for_output("ready", 16)
    expected_fences = [{"participants": list(range(16)), "missing_ranks": [13]}]
    wait_until(
        lambda: get_trees(banyan, options)[0]["jobs"][0]["open_fences"] == expected_fences,
        "the fence waits for rank 13",
    )
    return job


def test_cold_job_shows_the_rank_that_a_fence_waits_for(banyan, options, tmp_path):
    job = start_blocked_job(banyan, options)
    [tree] = get_trees(banyan, options)
    assert (tree["launcher_pid"], tree["is_resident"]) == (job.process.pid, False)
    assert (tree["live_nodes"], tree["suspect_nodes"]) == (list(range(8)), [])
    job_id = read_variable(job.find_rank(0), "BANYAN_JOB_ID")
    assert (tree["jobs"][0]["job_id"], tree["jobs"][0]["phase"]) == (job_id, "running")
    table = run_status(banyan, options).assert_success().stdout
    assert re.search(rf"{job_id} +running +0 +16 +0-7 ", table)
    assert "the fence of ranks 0-15 waits for ranks 13\n" in table
    (tmp_path / "gate").touch()
    job.wait_for_exit().assert_success()
    assert get_trees(banyan, options) == []


def test_frozen_inner_node_hides_only_its_own_ranks(banyan, options, tmp_path):
    job = start_blocked_job(banyan, options)
    daemon = job.find_daemon(0)
    daemon.suspend()
    [tree] = get_trees(banyan, options)
    daemon.resume()
    assert (tree["suspect_nodes"], tree["dead_nodes"]) == ([0], [])
    assert tree["jobs"][0]["open_fences"][0]["missing_ranks"] == [0, 1, 13]
    (tmp_path / "gate").touch()
    job.wait_for_exit().assert_success()


def test_launch_shows_the_host_that_it_waits_for(banyan, options, mock_ssh):
    mock_ssh.set_login_script("slow", "exec sleep 600")
    job = banyan.start_job(*mock_ssh.get_options("fast,slow"), "true", **options)
    wait_until(lambda: "slow" in run_status(banyan, options).stdout, "the status names the host")
    assert get_trees(banyan, options)[0]["jobs"][0]["phase"] == "launching"
    job.process.terminate()


def test_frozen_root_is_reported_and_a_killed_one_leaves_nothing(banyan, options, network):
    job = start_blocked_job(banyan, options)
    root = job.find_root()
    root.suspend()
    run_status(banyan, options).assert_failure(125, "did not answer")
    banyan.kill_processes()
    wait_until(
        lambda: "banyan" not in network.launch_host.run_script("cat /proc/net/unix"),
        "the status socket disappears",
    )
    assert get_trees(banyan, options) == []


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user id needs root")
def test_other_user_gets_no_status(banyan, tmp_path):
    script = (
        "import os, re, socket, sys; os.setuid(int(sys.argv[1]));"
        "name = re.search('@(banyan/.*)', open('/proc/net/unix').read())[1];"
        "client = socket.socket(socket.AF_UNIX); client.connect(chr(0) + name);"
        "print(len(client.recv(1)))"
    )
    with contextlib.closing(Namespace(["unshare", "--net"], "127.0.0.1")) as namespace:
        options = {"prefix": ["nsenter", f"--target={namespace.pid}", "--net"], "cwd": tmp_path}
        start_blocked_job(banyan, options)
        for user_id, expected_output in ((0, "1\n"), (65534, "0\n")):
            client = banyan.start_command(sys.executable, "-c", script, user_id, **options)
            assert client.wait_for_exit().assert_success().stdout == expected_output
        (tmp_path / "gate").touch()


def test_resident_tree_shows_dead_nodes_and_ranks(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--spawn", "local", "--hosts", "a,b,c,d") as tree:
        job_id = tree.start_detached_job("--ppn", 2, "--on-failure", "continue", "sleep", 600)
        tree.find_daemons()[2].kill()
        wait_until(lambda: tree.get_status()["dead_nodes"] == [2], "node 2 is dead")
        status = tree.get_status()
        assert (status["live_nodes"], status["hosts"]) == ([0, 1, 3], ["a", "b", "c", "d"])
        [job] = status["jobs"]
        assert (job["job_id"], job["is_detached"], job["dead_ranks"]) == (job_id, True, [4, 5])
        assert re.search(r"dead nodes: +1 \(2\) on c\n", tree.run_command("status").stdout)


def test_pmi_barrier_shows_the_rank_that_it_waits_for(banyan, options):
    script = """
        call_server() { echo "$1" >&$PMI_FD; read -u $PMI_FD; }
        call_server 'cmd=init pmi_version=1 pmi_subversion=1'
        echo ready
        [ $PMI_RANK = 2 ] && exec sleep 600
        call_server cmd=barrier_in
    """
    job = banyan.start_job("--local-nodes", 2, "--ppn", 2, "bash", "-c", script, **options)
    job.wait_for_output("ready", 4)
    expected_fences = [{"participants": [0, 1, 2, 3], "missing_ranks": [2]}]
    wait_until(
        lambda: get_trees(banyan, options)[0]["jobs"][0]["open_fences"] == expected_fences,
        "the barrier waits for rank 2",
    )
    job.process.terminate()
    job.wait_for_exit()
