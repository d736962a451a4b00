"""Faults with several features at once, and their effect on stdin, output and resident jobs."""

import hashlib
import signal
import subprocess
import time

import psutil
import pytest
from harness import ResidentTree, wait_until
from injection import partition_nodes
from resident_scenario import ResidentScenario, assert_single_root
from scenario import ROOT, has_exited

pytestmark = pytest.mark.release_only
# Node 0 is the parent of nodes 1 and 2, and node 4 of nodes 5 and 6.
TREE_OPTIONS = ("--local-nodes", 8, "--radix", 2, "--ppn", 1)


def test_root_is_lost_during_streamed_collectives(banyan, network, mock_ssh, tmp_path):
    scenario = ResidentScenario(banyan, network, mock_ssh, tmp_path, 2, False, seed=1)
    scenario.launcher_options = ["--fence-data", "stream"]
    scenario.load_options = ["--collectives", "--large-period", 5, "--wireup-value-size", 100_000]
    scenario.start_job(nodes_per_host=2)
    partition_nodes(scenario, range(ROOT, 6))
    scenario.finish_job(range(6))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_survivors_keep_their_input_and_output(banyan, fault):
    script = """
        if [ $BANYAN_RANK = 0 ]; then echo ready >&2; exec sha256sum; fi
        for block in $(seq 0 39); do seq ${block}001 $((block + 1))000; sleep 0.05; done"""
    options = (*TREE_OPTIONS, "--on-failure", "continue", "-l")
    job = banyan.start_job(*options, "sh", "-c", script, stdin=subprocess.PIPE)
    job.wait_for_output("7: 5000\n")
    data = bytes(range(251)) * 40_000
    job.find_daemon(4).send_signal(fault)
    job.process.communicate(data, timeout=30)
    lines = job.wait_for_exit().assert_failure(125, "node 4").stdout.splitlines()
    assert f"0: {hashlib.sha256(data).hexdigest()}  -" in lines
    for rank in (1, 2, 3, 5, 6, 7):
        numbers = [int(line[3:]) for line in lines if line.startswith(f"{rank}: ")]
        assert numbers == list(range(1, 40_001))


def test_root_crash_keeps_time_limits(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, *TREE_OPTIONS) as tree:
        job_id = tree.start_detached_job("-n", 4, "--time-limit", 6, "sleep", 600)
        start_time = time.monotonic()
        attached_job = tree.start_command("run", "-n", 4, "--time-limit", 6, "sleep", 600)
        tree.wait_for_phases("running", "running")
        queued_job = tree.start_command("run", "-n", 8, "true")
        tree.wait_for_phases("running", "running", "queued")
        time.sleep(3)
        tree.find_root().kill()
        tree.run_command("wait", job_id).assert_failure(124)
        assert 5 < time.monotonic() - start_time < 8.5
        assert 5 < attached_job.wait_for_exit(10).assert_failure(124).duration_s < 8.5
        queued_job.wait_for_exit(10).assert_success()
        tree.run_command("run", "-n", 8, "true").assert_success()


def test_attached_job_outlives_a_root_pause_and_its_candidate(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, *TREE_OPTIONS) as tree:
        job = tree.start_command("run", "sh", "-c", "sleep 6; echo done")
        tree.wait_for_phases("running")
        root = tree.find_root()
        root.suspend()
        time.sleep(3)
        root.resume()
        assert job.wait_for_exit().assert_success().stdout == "done\n" * 8
        assert_single_root(tree, root)


# Whatever the phase of the rounds, one pause starts between a missed round and the first probes.
@pytest.mark.parametrize("pause_delay_s", [0.6, 1.1])
def test_attached_job_outlives_a_root_pause_behind_silent_nodes(banyan, tmp_path, pause_delay_s):
    with ResidentTree(banyan, tmp_path, *TREE_OPTIONS) as tree:
        root, daemons = tree.find_root(), tree.find_daemons()
        script = "echo ready; until [ -e gate ]; do sleep 0.1; done; echo done"
        job = tree.start_command("run", "--on-failure", "continue", "sh", "-c", script)
        job.wait_for_output("ready", 8)
        time.sleep(2)  # the fast rounds of the tree's start end
        for child in (0, 4):
            daemons[child].suspend()
        time.sleep(pause_delay_s)
        root.suspend()
        time.sleep(3)
        root.resume()
        wait_until(lambda: tree.get_status()["dead_nodes"], "nodes 0 and 4 are declared dead")
        (tmp_path / "gate").touch()
        assert job.wait_for_exit().assert_failure(125, "node").stdout.count("done") == 6
        assert_single_root(tree, root)


@pytest.mark.parametrize(("pause_delay_s", "has_detached_job"), [(4.4, True), (6.0, False)])
def test_attached_job_outlives_a_root_pause_around_a_verdict(
    banyan, tmp_path, pause_delay_s, has_detached_job
):
    with ResidentTree(banyan, tmp_path, *TREE_OPTIONS) as tree:
        root, leaf = tree.find_root(), tree.find_daemons()[7]
        command = ("sh", "-c", "echo ready; until [ -e gate ]; do sleep 0.1; done")
        job = tree.start_command("run", "-n", 4, *command)
        job.wait_for_output("ready", 4)
        if has_detached_job:
            tree.start_detached_job("-n", 2, *command)
        leaf.suspend()
        failure_time = time.monotonic()
        time.sleep(pause_delay_s)
        root.suspend()
        time.sleep(3)
        root.resume()
        wait_until(lambda: tree.get_status()["dead_nodes"], "node 7 is declared dead")
        assert time.monotonic() - failure_time < 10
        (tmp_path / "gate").touch()
        job.wait_for_exit().assert_success()
        assert_single_root(tree, root)


def test_loss_of_the_majority_ends_the_tree_within_10_s(banyan, tmp_path):
    tree = ResidentTree(banyan, tmp_path, *TREE_OPTIONS)
    job = tree.start_command("run", "sh", "-c", "echo $BANYAN_DAEMON_PID $$; exec sleep 600")
    job.wait_for_output("\n", 8)
    processes = [psutil.Process(int(pid)) for pid in job.read_stdout().split()]
    for daemon in processes[:10:2]:
        daemon.suspend()
    wait_until(lambda: all(map(has_exited, processes)), "daemons and ranks exit", timeout_s=10)
    job.wait_for_exit().assert_failure(125)
