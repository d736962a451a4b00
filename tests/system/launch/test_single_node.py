"""A job on the launch host alone, whose node is forked from the launcher."""

import signal
import time

import pytest
from harness import wait_until

# The grandchild has its own session, has no living parent and ignores SIGTERM.
SCRIPT = """
setsid --fork sh -c 'trap "" TERM HUP; echo ready; exec env -u BANYAN_DAEMON_PID sleep 600'
exec sleep 600
"""


def start_job(banyan, *options):
    job = banyan.start_job(*options, "-n", 2, "sh", "-c", SCRIPT)
    job.wait_for_output("ready", count=2)
    return job


@pytest.mark.parametrize("options", [[], ["--local-nodes", 1], ["--spawn", "local"]], ids=str)
def test_root_uses_tcp_only_with_an_option_for_nodes(banyan, options):
    job = start_job(banyan, *options)
    assert bool(job.find_root().connections("tcp")) == bool(options)
    job.find_launcher().kill()
    banyan.assert_no_strays()


@pytest.mark.parametrize(
    ("faults", "expected_text"),
    [
        ("root:SIGKILL", "the root daemon"),
        ("daemon:SIGKILL", "ranks 0-1"),
        ("daemon:SIGSTOP", "ranks 0-1"),
        ("watchdog:SIGKILL", "ranks 0-1"),
        ("watchdog:SIGSTOP daemon:SIGKILL", "ranks 0-1"),
    ],
)
def test_fault_ends_the_ranks_while_the_launcher_is_stopped(banyan, faults, expected_text):
    job = start_job(banyan)
    launcher, root = job.find_launcher(), job.find_root()
    processes = {"root": root, "daemon": job.find_daemon(0), "watchdog": job.find_watchdog(0)}
    launcher.suspend()
    for fault in faults.split():
        role, signal_name = fault.split(":")
        processes[role].send_signal(signal.Signals[signal_name])
    wait_until(lambda: set(job.find_processes()) <= {launcher, root}, "the node exits", 10)
    launcher.resume()
    job.wait_for_exit().assert_failure(125, expected_text)


@pytest.mark.parametrize(("signal_name", "timeout_s"), [("KILL", 4), ("STOP", 15)])
@pytest.mark.parametrize("options", [[], ["--local-nodes", 1]], ids=str)
def test_daemon_fault_at_the_start_of_the_job_is_reported(banyan, options, signal_name, timeout_s):
    script = f"kill -{signal_name} $BANYAN_DAEMON_PID; exec sleep 600"
    result = banyan.run_job(*options, "-n", 1, "sh", "-c", script, timeout_s=timeout_s)
    result.assert_failure(125, "lost", "rank 0")


@pytest.mark.parametrize(
    ("limit", "expected_text"),
    [(32, "a daemon; raise it to 1024"), (64, "64 rank(s) per node; raise it to 1536")],
)
@pytest.mark.parametrize("options", [[], ["--local-nodes", 1]], ids=str)
def test_low_descriptor_limit_is_refused_before_any_rank_runs(
    banyan, options, limit, expected_text
):
    prefix = ["prlimit", f"--nofile={limit}"]
    result = banyan.run_job(*options, "-n", 64, "echo", "executed", prefix=prefix)
    result.assert_failure(125, f"the limit of {limit} open files (ulimit -Hn)", expected_text)
    assert result.stdout == ""


def test_recommended_descriptor_limit_suffices(banyan):
    banyan.run_job("-n", 64, "sleep", 0.2, prefix=["prlimit", "--nofile=1536"]).assert_success()


def test_paused_daemon_is_not_lost(banyan):
    job = banyan.start_job("-n", 1, "sh", "-c", "echo ready; exec sleep 2")
    job.wait_for_output("ready")
    daemon = job.find_daemon(0)
    daemon.suspend()
    time.sleep(3)
    daemon.resume()
    job.wait_for_exit().assert_success()
