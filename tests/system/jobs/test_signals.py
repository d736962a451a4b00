"""Signals to the launcher, and pauses or deaths of the launcher and the root."""

import contextlib
import os
import random
import signal
import subprocess
import sys
import time

import psutil
import pytest
from harness import BANYAN, ResidentTree, wait_until


def start_ranks(banyan, setup="true", options=(), **popen_options):
    """Returns once two ranks on two nodes have run `setup`. SIGUSR2 makes them exit with 0."""
    script = f"trap 'exit 0' USR2; {setup}; echo ready; while :; do sleep 0.1 & wait; done"
    job = banyan.start_job("--local-nodes", 2, *options, "sh", "-c", script, **popen_options)
    job.wait_for_output("ready", 2)
    return job


def suspend_launcher(job):
    job.process.send_signal(signal.SIGTSTP)
    launcher = job.find_launcher()
    wait_until(lambda: launcher.status() == psutil.STATUS_STOPPED, "the launcher stops")


def finish_ranks(job):
    job.process.send_signal(signal.SIGUSR2)
    return job.wait_for_exit()


def get_exit_status(signal_number):
    """A launcher dies of SIGINT, and exits after any other signal."""
    return -signal_number if signal_number == signal.SIGINT else 128 + signal_number


def test_interrupt_ends_the_loop_of_a_shell(banyan):
    loop = 'for _ in 1 2; do "$@"; echo continued; done'
    prefix = ["env", "--default-signal", "bash", "-c", loop, "bash"]
    job = start_ranks(banyan, ":", prefix=prefix)
    os.killpg(job.process.pid, signal.SIGINT)
    assert "continued" not in job.wait_for_exit().assert_failure(-signal.SIGINT, "SIGINT").stdout


def test_launcher_exits_if_only_a_rank_gets_sigint(banyan):
    banyan.run_job("env", "--default-signal", "sh", "-c", "kill -INT $$").assert_failure(130)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_signal_to_the_foreground_group_reaches_ranks_once(banyan, signal_number):
    setup = f"trap 'echo caught; exit 0' {int(signal_number)}"
    job = start_ranks(banyan, setup, prefix=["env", "--default-signal"])
    os.killpg(job.process.pid, signal_number)
    result = job.wait_for_exit().assert_failure(get_exit_status(signal_number), signal_number.name)
    banyan.assert_no_strays(timeout_s=0)
    assert result.stdout.count("caught") == 2


def test_second_signal_skips_the_grace_period(banyan):
    job = start_ranks(banyan, "trap 'echo caught; sleep 1.5; echo survived' INT")
    job.process.send_signal(signal.SIGINT)
    job.wait_for_output("caught", 2)
    job.process.send_signal(signal.SIGINT)
    assert "survived" not in job.wait_for_exit().assert_failure(-signal.SIGINT).stdout


def test_two_sigints_at_random_times_leave_no_process(banyan):
    for _ in range(40):
        delays_s = [random.uniform(0, 0.25) ** 2 for _ in range(2)]
        job = banyan.start_job(
            "--local-nodes", 8, "--ppn", 2, "sleep", 600, prefix=["env", "--default-signal"]
        )
        for delay_s in delays_s:
            time.sleep(delay_s)
            job.process.send_signal(signal.SIGINT)
        assert job.wait_for_exit(timeout_s=10).exit_status == -signal.SIGINT, delays_s
        banyan.assert_no_strays(timeout_s=0)


def test_sighup_stays_ignored_under_nohup(banyan):
    job = start_ranks(banyan, prefix=["nohup"])
    job.process.send_signal(signal.SIGHUP)
    finish_ranks(job).assert_success()


def test_background_launch_is_not_stopped_by_terminal_input(banyan):
    controller, terminal = os.openpty()
    with open(controller, "wb", buffering=0) as keyboard, open(terminal, "rb") as stdin:
        keyboard.write(b"typed text\n")
        prefix = ["setsid", "--ctty", "sh", "-mc", '"$@" & wait $!', "sh"]
        result = banyan.run_job("sleep", 0.3, prefix=prefix, stdin=stdin, start_new_session=False)
    result.assert_success()


def test_killed_launcher_ends_the_job(banyan):
    job = start_ranks(banyan, "trap '' TERM")
    job.process.kill()
    banyan.assert_no_strays()


def test_launcher_pause_beyond_the_lease_is_harmless(banyan):
    job = start_ranks(banyan)
    os.killpg(job.process.pid, signal.SIGSTOP)
    time.sleep(10)
    os.killpg(job.process.pid, signal.SIGCONT)
    finish_ranks(job).assert_success()


def test_time_limit_applies_while_the_launcher_is_stopped(banyan):
    job = start_ranks(banyan, options=["--time-limit", "3s"])
    job.find_launcher().suspend()
    wait_until(lambda: not job.find_ranks(), "the ranks end", timeout_s=10)
    job.find_launcher().resume()
    job.wait_for_exit().assert_failure(124, "time limit")


def test_root_pause_of_three_seconds_is_harmless(banyan):
    job = start_ranks(banyan)
    root = job.find_root()
    root.suspend()
    time.sleep(3)
    root.resume()
    finish_ranks(job).assert_success()


@pytest.mark.parametrize("inject_fault", [psutil.Process.suspend, psutil.Process.kill])
def test_lost_root_ends_the_launcher(banyan, inject_fault):
    job = start_ranks(banyan)
    inject_fault(job.find_root())
    job.wait_for_exit(timeout_s=10).assert_failure(125, "root")
    banyan.assert_no_strays(timeout_s=0)


def test_second_signal_does_not_wait_for_the_lease_of_a_frozen_root(banyan):
    job = start_ranks(banyan)
    job.find_root().suspend()
    job.process.send_signal(signal.SIGINT)
    time.sleep(0.5)
    job.process.send_signal(signal.SIGINT)
    job.wait_for_exit(timeout_s=6.5).assert_failure(-signal.SIGINT)


@pytest.mark.parametrize("placement", ["-n 2", "--local-nodes 2", "--local-nodes 9"])
def test_ranks_of_a_slurm_job_ignore_no_signal(banyan, placement):
    command = ["grep", "SigIgn", "/proc/self/status"]
    result = banyan.run_job(*placement.split(), *command, environment={"SLURM_JOB_ID": "7"})
    assert {int(line.split()[1], 16) for line in result.assert_success().stdout.splitlines()} == {0}


def test_sigterm_inside_a_slurm_job_spares_the_nodes_and_lets_the_root_end_the_job(banyan):
    setup = "trap 'echo alive' USR1; trap 'echo saved; exit' TERM"
    job = start_ranks(banyan, setup, environment={"SLURM_JOB_ID": "7"})
    job.find_daemon(0).terminate()
    job.find_watchdog(1).terminate()
    job.process.send_signal(signal.SIGUSR1)
    job.wait_for_output("alive", 2)
    job.find_root().terminate()
    result = job.wait_for_exit().assert_failure(143, "the root daemon received SIGTERM")
    assert result.stdout.count("saved") == 2


@pytest.mark.parametrize(
    "signal_names", ["SIGHUP SIGTERM", "SIGTERM SIGHUP", "SIGINT SIGHUP SIGTERM", "SIGINT SIGTSTP"]
)
def test_hangup_and_suspension_leave_the_grace_period(banyan, tmp_path, signal_names):
    handler = "echo saving; until [ -e trigger ]; do sleep 0.05; done; touch saved.$BANYAN_RANK"
    setup = f"trap '{handler}; exit' HUP INT TERM"
    job = start_ranks(banyan, setup, prefix=["env", "--default-signal"], cwd=tmp_path)
    signal_numbers = [signal.Signals[name] for name in signal_names.split()]
    for signal_number in signal_numbers:
        job.process.send_signal(signal_number)
        job.wait_for_output("saving", 2)
        time.sleep(0.2)  # for a wrong signal to reach the ranks
    (tmp_path / "trigger").touch()
    wait_until(lambda: len(list(tmp_path.glob("saved.*"))) == 2, "both ranks have saved", 4)
    job.process.send_signal(signal.SIGCONT)
    job.wait_for_exit().assert_failure(get_exit_status(signal_numbers[0]))


def test_job_that_is_suspended_during_its_launch_does_not_start(banyan, tmp_path):
    (tmp_path / "ssh").write_text(
        "#!/bin/sh\ntouch connecting; until [ -e trigger ]; do sleep 0.05; done\n"
        f"exec {BANYAN} daemon\n"
    )
    (tmp_path / "ssh").chmod(0o755)
    options = ["--spawn", "ssh", "--ssh-command", tmp_path / "ssh", "--hosts", "127.0.0.1"]
    job = banyan.start_job(
        *options,
        "--log",
        "log",
        "touch",
        "result",
        prefix=["env", "--default-signal"],
        cwd=tmp_path,
    )
    wait_until((tmp_path / "connecting").exists, "ssh has started")
    suspend_launcher(job)
    (tmp_path / "trigger").touch()
    wait_until(lambda: "tree_started" in (tmp_path / "log").read_text(), "the tree has formed")
    time.sleep(0.3)  # for a wrong start
    assert not (tmp_path / "result").exists()
    job.process.send_signal(signal.SIGCONT)
    job.wait_for_exit().assert_success()
    assert (tmp_path / "result").exists()


def test_later_jobs_pass_a_suspended_one_also_under_a_new_root(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 3, "--ppn", 1) as tree:
        first_job_id = tree.start_detached_job("-n", 3, "sleep", 600)
        job = tree.start_command("run", "touch", "result", prefix=["env", "--default-signal"])
        tree.wait_for_phases("running", "queued")
        suspend_launcher(job)
        tree.run_command("kill", first_job_id).assert_success()
        tree.run_command("run", "true").assert_success()
        tree.find_root().kill()
        tree.run_command("run", "true").assert_success()
        assert not (tmp_path / "result").exists()
        job.process.send_signal(signal.SIGCONT)
        job.wait_for_exit().assert_success()
        assert (tmp_path / "result").exists()


def test_ranks_of_a_resumed_node_stay_stopped_without_a_lease(banyan):
    job = start_ranks(banyan)
    root, rank = job.find_root(), job.find_rank(0)
    processes = [process for process in job.find_processes() if process != root]
    for process in [root, *processes]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.suspend()
    time.sleep(8.5)  # longer than a lease
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()
    wait_until(lambda: rank.status() == psutil.STATUS_STOPPED, "the watchdog stops the rank", 2)
    root.resume()
    finish_ranks(job).assert_success()


# Its many mappings make each fork longer than the shortest suspension.
SLOW_FORK_LOOP = """
import mmap, os
mappings = [mmap.mmap(-1, 4096) for _ in range(50000)]
while os.read(0, 1):
    os.write(1, b"forking\\n")
    if os.fork() == 0:
        os._exit(0)
    os.wait()
"""


@pytest.mark.release_only
def test_suspension_within_a_fork_leaves_no_child_stopped(banyan):
    options = {"stdin": subprocess.PIPE, "start_new_session": False, "process_group": 0}
    job = banyan.start_job(sys.executable, "-c", SLOW_FORK_LOOP, **options)
    for index in range(5):
        os.write(job.process.stdin.fileno(), b"x")
        job.wait_for_output("forking", index + 1)
        job.process.send_signal(signal.SIGTSTP)
        time.sleep(0.005)
        job.process.send_signal(signal.SIGCONT)
    job.process.stdin.close()
    job.wait_for_exit().assert_success()


def test_sigcont_right_after_sigtstp_leaves_nothing_stopped(banyan):
    job = start_ranks(banyan, "trap 'echo alive' USR1", start_new_session=False, process_group=0)
    for index, gap_s in enumerate([0, 0.0001, 0.001, 0.005, 0.01, 0.011, 0.02]):
        job.process.send_signal(signal.SIGTSTP)
        time.sleep(gap_s)
        job.process.send_signal(signal.SIGCONT)
        time.sleep(0.05)
        job.process.send_signal(signal.SIGUSR1)
        job.wait_for_output("alive", 2 * (index + 1))
    finish_ranks(job).assert_success()


@pytest.mark.parametrize("placement", ["-n 4", "--local-nodes 2"])
def test_sigint_to_the_group_during_the_launch_is_the_only_cause(banyan, placement):
    options = {"prefix": ["env", "--default-signal"]}
    duration_s = banyan.run_job(*placement.split(), "true", **options).duration_s
    for _ in range(60):
        job = banyan.start_job(*placement.split(), "sleep", 600, **options)
        time.sleep(random.random() ** 2 * duration_s)
        os.killpg(job.process.pid, signal.SIGINT)
        result = job.wait_for_exit(timeout_s=4)
        assert result.exit_status == -signal.SIGINT, result.stderr


def test_launcher_killed_during_the_launch_leaves_no_process(banyan):
    duration_s = banyan.run_job("-n", 4, "true").duration_s
    for _ in range(200):
        job = banyan.start_job("-n", 4, "sleep", 600)
        time.sleep(random.random() ** 2 * duration_s)
        job.process.kill()
        job.process.wait()
    banyan.assert_no_strays(timeout_s=5)
