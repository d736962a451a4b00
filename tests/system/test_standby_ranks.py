"""The processes that an idle resident tree creates for its next job."""

import contextlib
import os
import signal
import time

import psutil
import pytest
from harness import BANYAN_BENCH, ResidentTree, wait_until

RANK_COUNT = 4
DESCRIBE_PROCESS = """
grep -E '^(Sig(Pnd|Blk|Ign)|ShdPnd|Umask|Cpus_allowed):' /proc/self/status
cat /proc/self/limits; ls /proc/self/fd; nice; pwd; cat
env | cut -d= -f1 | sort
[ "$(cut -d' ' -f5 /proc/self/stat)" = $$ ]
"""


@pytest.fixture
def tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2, "--ppn", 2) as started:
        yield started


def run_on_standby_ranks(tree, *arguments, **options):
    tree.wait_for_standby_ranks(RANK_COUNT)
    return tree.run_command("run", *arguments, **options)


def test_each_standby_process_sleeps_and_then_becomes_one_rank(tree):
    used_pids = set()
    for _ in range(3):
        processes = tree.wait_for_standby_ranks(RANK_COUNT)
        time.sleep(0.1)
        assert all(sum(process.cpu_times()[:2]) < 0.05 for process in processes)
        output = tree.run_command("run", "sh", "-c", "echo $$").assert_success().stdout
        pids = {int(line) for line in output.split()}
        assert pids == {process.pid for process in processes} - used_pids
        used_pids |= pids


def test_standby_rank_cannot_be_told_from_another(banyan, tmp_path):
    arguments = ["-n", 1, "--wdir", "/usr", "sh", "-c", DESCRIBE_PROCESS]
    # Without slot counts, a node has no standby rank until its first job has ended.
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2) as tree:
        expected_output = tree.run_command("run", *arguments).assert_success().stdout
        tree.wait_for_standby_ranks(1)
        assert tree.run_command("run", *arguments).assert_success().stdout == expected_output


def test_job_may_be_larger_than_the_pool(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2) as tree:
        for ranks_per_node, fence_data in [(3, "collect"), (40, "stream"), (41, "collect")]:
            options = ["--ppn", ranks_per_node, "--fence-data", fence_data]
            command = [BANYAN_BENCH, "wireup", "--pattern", "all"]
            tree.run_command("run", *options, *command).assert_success()
            tree.wait_for_standby_ranks(2 * ranks_per_node)


def test_idle_daemon_does_not_pass_on_its_batch_policy(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        (daemon,) = tree.find_daemons()
        # The second job has more ranks than the pool, so the daemon creates spawn threads.
        for rank_count in (1, 16):
            wait_until(lambda: os.sched_getscheduler(daemon.pid) == os.SCHED_BATCH, "it is idle")
            result = tree.run_command("run", "-n", rank_count, "sh", "-c", "chrt -p $$")
            assert result.assert_success().stdout.count("SCHED_OTHER") == rank_count


def test_daemon_of_initialized_ranks_has_the_default_policy(tree):
    script = f"{BANYAN_BENCH} wireup --pattern all && chrt -p $BANYAN_DAEMON_PID"
    result = run_on_standby_ranks(tree, "sh", "-c", script).assert_success()
    assert result.stdout.count("SCHED_OTHER") == RANK_COUNT


def test_each_launch_checks_its_program_again(tree):
    program = tree.directory / "program"
    program.write_text("#!/bin/sh\n")
    program.chmod(0o700)
    run_on_standby_ranks(tree, program).assert_success()
    arguments = ["-n", 3, "touch", "started", ":", "-n", 1, program]
    program.chmod(0o600)
    run_on_standby_ranks(tree, *arguments).assert_failure(126, str(program))
    program.unlink()
    run_on_standby_ranks(tree, *arguments).assert_failure(127, str(program))
    assert not (tree.directory / "started").exists()


def test_output_files_replace_the_pipes(tree):
    options = ["--output", "out%t", "--error", "error%t"]
    script = "echo $BANYAN_RANK; echo error >&2"
    assert run_on_standby_ranks(tree, *options, "sh", "-c", script).assert_success().stdout == ""
    for rank in range(RANK_COUNT):
        assert (tree.directory / f"out{rank}").read_text() == f"{rank}\n"
        assert (tree.directory / f"error{rank}").read_text() == "error\n"


def test_failed_execve_fails_the_launch(tree):
    program = tree.directory / "program"
    program.write_text("echo started\n")
    program.chmod(0o700)
    run_on_standby_ranks(tree, program).assert_failure(126, "no #! line")
    run_on_standby_ranks(tree, "true").assert_success()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_killed_standby_process_is_replaced(tree, signal_number):
    process = tree.wait_for_standby_ranks(RANK_COUNT)[0]
    process.send_signal(signal_number)
    wait_until(lambda: process.status() == psutil.STATUS_ZOMBIE, "the process exits")
    result = tree.run_command("run", "sh", "-c", "echo $BANYAN_RANK").assert_success()
    assert result.get_sorted_lines() == [str(rank) for rank in range(RANK_COUNT)]
    tree.wait_for_standby_ranks(RANK_COUNT)
    assert not process.is_running()


def test_descendant_sees_the_end_of_an_unused_socket(tree):
    script = """
        if [ $BANYAN_RANK = 0 ]; then (cat <&$PMI_FD; touch closed) & exit; fi
        until [ -e closed ]; do sleep 0.02; done
    """
    run_on_standby_ranks(tree, "bash", "-c", script).assert_success()


def test_standby_processes_end_with_their_daemons_and_watchdogs(banyan, tree):
    tree.wait_for_standby_ranks(RANK_COUNT)
    processes = tree.find_processes()
    for process in processes:
        process.suspend()
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    banyan.assert_no_strays(5)
