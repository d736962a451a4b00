"""No process outlives its job, whichever of banyan's own processes is killed or stopped."""

import contextlib
import os
import signal

import psutil
import pytest
from harness import ResidentTree, wait_until

# The grandchild has its own session, has no living parent, ignores SIGTERM and holds stdout.
WRAPPER_SCRIPT = """
setsid --fork sh -c 'trap "" TERM HUP; echo ready; exec env -u BANYAN_DAEMON_PID sleep 600'
exec sleep 600
"""


def start_wrapped_job(banyan):
    job = banyan.start_job("--local-nodes", 3, "--ppn", 2, "sh", "-c", WRAPPER_SCRIPT)
    job.wait_for_output("ready", count=6)
    return job


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def test_killed_launcher_leaves_no_process(banyan):
    job = start_wrapped_job(banyan)
    job.find_launcher().kill()
    banyan.assert_no_strays()


def test_killed_root_leaves_no_process(banyan):
    job = start_wrapped_job(banyan)
    job.find_root().kill()
    job.wait_for_exit().assert_failure(125)
    banyan.assert_no_strays()


def test_killed_launcher_and_root_leave_no_process(banyan):
    job = start_wrapped_job(banyan)
    root = job.find_root()
    root.suspend()
    job.find_launcher().kill()
    root.kill()
    banyan.assert_no_strays()


@pytest.mark.parametrize(
    "faults",
    [
        "daemon:SIGKILL",
        "daemon:SIGSTOP",
        "watchdog:SIGKILL",
        "watchdog:SIGSTOP daemon:SIGKILL",
        "daemon:SIGSTOP watchdog:SIGKILL",
        "daemon:SIGSTOP watchdog:SIGTERM",
    ],
)
def test_node_fault_leaves_no_process(banyan, faults):
    job = start_wrapped_job(banyan)
    processes = {"daemon": job.find_daemon(1), "watchdog": job.find_watchdog(1)}
    for fault in faults.split():
        role, signal_name = fault.split(":")
        processes[role].send_signal(signal.Signals[signal_name])
    result = job.wait_for_exit()
    assert result.exit_status == 125, result.stderr
    # The surviving nodes name the grandchild, which holds stdout.
    *warnings, cause = result.stderr.splitlines()
    assert warnings
    assert all("killed 'sleep'" in warning for warning in warnings), result.stderr
    assert cause == "banyan: lost localhost (node 1) with ranks 2-3"
    banyan.assert_no_strays()


def test_stopped_watchdog_does_not_outlive_a_successful_job(banyan):
    job = banyan.start_job("--local-nodes", 1, "-n", 1, "sh", "-c", "kill -STOP $$")
    rank = job.find_rank(0)
    wait_until(lambda: rank.status() == psutil.STATUS_STOPPED, "the rank stops")
    job.find_watchdog(0).suspend()
    rank.resume()
    job.wait_for_exit().assert_success()
    banyan.assert_no_strays()


def test_ranks_die_with_their_daemon_and_watchdog(banyan):
    job = banyan.start_job("--local-nodes", 1, "-n", 1, "sleep", 600)
    rank, daemon, watchdog = job.find_rank(0), job.find_daemon(0), job.find_watchdog(0)
    watchdog.kill()
    with contextlib.suppress(psutil.NoSuchProcess):
        daemon.kill()
    wait_until(lambda: not is_alive(rank), "the rank dies")
    job.wait_for_exit().assert_failure(125)


def test_children_of_ranks_die_with_the_daemon_and_watchdog(banyan, tmp_path):
    """Rank 0 waits for its child, and rank 1 has exited. The children close their stdio."""
    child = 'trap "" HUP TERM IO; echo ready; exec sleep 600 <&- >&- 2>&-'
    script = f"sh -c '{child}' & [ $BANYAN_RANK = 1 ] || wait"
    # A cold launcher is a subreaper, and would itself kill what its local nodes leave.
    tree = ResidentTree(banyan, tmp_path, "--local-nodes", 3, "--ppn", 2)
    job = tree.start_command("run", "-n", 2, "sh", "-c", script)
    job.wait_for_output("ready", count=2)
    processes = [job.find_daemon(0), job.find_watchdog(0)]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process in processes:
            os.kill(process.pid, signal_number)
    job.wait_for_exit().assert_failure(125)
    tree.run_command("stop").assert_success()
    banyan.assert_no_strays(timeout_s=5)


def test_grandchild_that_holds_stdout_is_gone_when_the_launcher_returns(banyan):
    script = "setsid sleep 600 & echo $!"
    options = ["--local-nodes", 2, "--ppn", 2, "--filter-timeout", 1]
    result = banyan.run_job(*options, "sh", "-c", script).assert_failure(125, "--filter-timeout")
    grandchild_pids = {int(line) for line in result.get_sorted_lines()}
    assert len(grandchild_pids) == 4
    assert not grandchild_pids & {process.pid for process in banyan.find_processes()}


def test_ranks_inherit_only_stdio_and_the_descriptors_named_in_their_environment(banyan):
    with open(os.devnull) as launcher_file:
        job = banyan.start_job(
            *("--local-nodes", 2, "--ppn", 8, "sh", "-c", "echo ready; kill -STOP $$"),
            pass_fds=[launcher_file.fileno()],
        )
    job.wait_for_output("ready", count=16)
    ranks = job.find_ranks()
    assert len(ranks) == 16
    for rank in ranks.values():
        named_descriptors = {
            value for name, value in rank.environ().items() if name.endswith("_FD")
        }
        assert set(os.listdir(f"/proc/{rank.pid}/fd")) == {"0", "1", "2"} | named_descriptors
    job.find_launcher().kill()


def test_ranks_keep_the_soft_descriptor_limit_that_daemons_raise(banyan):
    result = banyan.run_job(
        *("--local-nodes", 4, "--ppn", 40, "sh", "-c", "ulimit -n"),
        prefix=["prlimit", "--nofile=64:"],
    )
    assert result.assert_success().get_sorted_lines() == ["64"] * 160
