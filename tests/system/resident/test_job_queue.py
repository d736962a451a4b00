"""The job queue at its limits, and launchers that lose their root."""

import signal
import time

import psutil
import pytest
from harness import BANYAN, ResidentTree, wait_until

WAIT_FOR_GATE = "until [ -e gate ]; do sleep 0.02; done"


def limit_descriptors(count):
    return ["prlimit", f"--nofile={count}"]


@pytest.fixture
def tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 4, "--ppn", 1) as started:
        yield started


def test_waiting_clients_beyond_the_descriptors_of_the_root_keep_their_order(banyan, tmp_path):
    options = ["--local-nodes", 1, "--ppn", 1]
    with ResidentTree(banyan, tmp_path, *options, prefix=limit_descriptors(80)) as tree:
        tree.set_prefix([])
        job_id = tree.start_detached_job("sh", "-c", WAIT_FOR_GATE)
        waiters = [tree.start_command("wait", job_id) for _ in range(40)]
        jobs = []
        for index in range(60):
            jobs.append(tree.start_command("run", "sh", "-c", f"echo {index} | tee -a order"))
            wait_until(lambda: "position" in jobs[-1].read_stderr(), "the job is queued")
        jobs.pop().process.send_signal(signal.SIGINT)
        tree.wait_for_phases("running", *["queued"] * 59)
        (tmp_path / "gate").touch()
        for index, job in enumerate(jobs):
            assert job.wait_for_exit().assert_success().stdout == f"{index}\n"
        for waiter in waiters:
            waiter.wait_for_exit().assert_success()
    assert (tmp_path / "order").read_text().split() == [str(index) for index in range(59)]


@pytest.mark.release_only
def test_results_of_large_ensembles_are_kept_until_they_are_delivered(banyan, tmp_path):
    options = ["--members", 1030, "-n", 1030, "--output", "{member}.%t"]
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2, "--ppn", 4) as tree:
        first = tree.run_command("run", "--detach", *options, "sh", "-c", "[ {member} != 0 ]")
        assert first.assert_success().stderr.count("\n") == 1
        second_ids = tree.start_detached_job(*options, "true").split()
        for _ in range(2):
            tree.run_command("wait", *second_ids).assert_success()
        first_ids = first.stdout.split()
        tree.run_command("wait", *first_ids).assert_failure(1, first_ids[0])


@pytest.mark.parametrize("is_resident", [False, True], ids=["cold", "resident"])
def test_members_wait_for_the_descriptors_of_their_node(banyan, tmp_path, is_resident):
    arguments = ["--members", 60, "-n", 60, "sh", "-c", "echo {member}; sleep 0.3"]
    prefix = limit_descriptors(400)
    if is_resident:
        with ResidentTree(banyan, tmp_path, "--local-nodes", 1, prefix=prefix) as tree:
            result = tree.run_command("run", *arguments)
    else:
        result = banyan.start_command(BANYAN, "run", *arguments, prefix=prefix).wait_for_exit()
    assert sorted(map(int, result.assert_success().stdout.split())) == list(range(60))
    assert result.stderr.count("ulimit -Hn") == 1


def test_members_may_have_more_files_than_the_soft_limit_of_the_launcher(tree):
    options = ["--members", 100, "-n", 100, "--output", "out.{member}"]
    prefix = limit_descriptors("64:")
    tree.run_command("run", *options, "sh", "-c", "ulimit -n", prefix=prefix).assert_success()
    assert [path.read_text() for path in tree.directory.glob("out.*")] == ["64\n"] * 100


def test_job_whose_output_is_unread_holds_no_slot(tree):
    script = f"echo >started.$BANYAN_RANK; {WAIT_FOR_GATE}; echo done"
    job = tree.start_command("run", "sh", "-c", script)
    wait_until(lambda: len(list(tree.directory.glob("started.*"))) == 4, "the ranks start")
    (relay,) = psutil.Process(job.process.pid).children()
    relay.suspend()
    (tree.directory / "gate").touch()
    tree.run_command("run", "true").assert_success()
    relay.resume()
    assert job.wait_for_exit().assert_success().stdout == "done\n" * 4


@pytest.mark.release_only
def test_stopped_launcher_keeps_its_job_under_a_new_root(tree):
    job = tree.start_command("run", "sh", "-c", f"echo ready; {WAIT_FOR_GATE}; echo done")
    job.wait_for_output("ready", 4)
    job.process.send_signal(signal.SIGSTOP)
    tree.find_root().kill()
    time.sleep(18)  # a new root waits 15 s for each launcher
    (tree.directory / "gate").touch()
    job.process.send_signal(signal.SIGCONT)
    assert job.wait_for_exit().assert_success().stdout == "ready\n" * 4 + "done\n" * 4


def test_job_outlasts_repeated_outages_and_ends_with_its_remote_launcher(banyan, network, tmp_path):
    client_host = network.add_host()
    options = ["--local-nodes", 2, "--interface", "bridge0"]
    with ResidentTree(banyan, tmp_path, *options, prefix=network.launch_host.prefix) as tree:
        script = "index=0; while echo $index; do index=$((index + 1)); sleep 0.02; done"
        job = tree.start_command("run", "-n", 1, "sh", "-c", script, prefix=client_host.prefix)
        job.wait_for_output("\n")
        for _ in range(5):
            network.set_connected(client_host, False)
            time.sleep(3)
            network.set_connected(client_host, True)
            time.sleep(0.5)
        job.wait_for_output("\n", job.read_stdout().count("\n") + 20)
        job.process.kill()
        numbers = job.wait_for_exit().stdout.split()
        assert numbers == [str(index) for index in range(len(numbers))]
        wait_until(lambda: not job.find_processes(), "the rank ends", timeout_s=10)
