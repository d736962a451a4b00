"""Either every rank starts once, or one message names the host and no process remains."""

import contextlib
import signal
import time

import psutil
import pytest
from harness import BANYAN, wait_until

PRINT_RANK = ["sh", "-c", "echo $BANYAN_RANK"]
ALL_RANKS = [str(rank) for rank in range(7)]
# With concurrency 1 the root spawns n3, n3 spawns n5, and n5 spawns n6.
HOSTS_AT_EACH_DEPTH = ["n3", "n5", "n6"]


def remove_stall_warning(result):
    warning, result.stderr = result.stderr.split("\n", 1)
    assert warning.startswith("banyan: no daemon has started for 4 s")
    return warning


@pytest.fixture
def start_job(banyan, mock_ssh):
    def start_on_seven_hosts(*options):
        tree_options = [*mock_ssh.get_options("n[0-6]"), "--ppn", 1, "--spawn-concurrency", 1]
        return banyan.start_job(*tree_options, *options, *PRINT_RANK)

    return start_on_seven_hosts


@pytest.fixture
def stalled_job(mock_ssh, start_job, tmp_path):
    """A launch in which the root's ssh to n0, and n5's to n6, wait for a file `resume.HOST`."""
    for host in ("n0", "n6"):
        script = f"until [ -e {tmp_path}/resume.{host} ]; do sleep 0.05; done"
        mock_ssh.set_login_script(host, script)
    mock_ssh.set_login_script("n5", "export TEST_HOST=n5")
    job = start_job("--launch-timeout", "600s")
    wait_until(lambda: len(mock_ssh.get_contacted_hosts()) == 7, "every spawn has begun")
    return job


def find_interior_daemon(job):
    """Returns the daemon of n5: the only process of that host with a TCP socket."""
    for process in job.find_processes():
        with contextlib.suppress(psutil.Error):
            if process.environ().get("TEST_HOST") == "n5" and process.connections():
                return process
    return None


@pytest.mark.parametrize("host", HOSTS_AT_EACH_DEPTH)
def test_refused_spawn(mock_ssh, start_job, host):
    mock_ssh.set_login_script(host, r"seq 1000 >&2; printf 'Permission denied\r\n' >&2; exit 255")
    result = start_job().wait_for_exit(10)
    result.assert_failure(125, f"host {host}", "status 255", "Permission denied")
    assert result.stdout == ""
    assert len(result.stderr.splitlines()) == 1


def test_same_refusal_on_all_hosts_is_one_line_with_a_range(banyan, mock_ssh):
    barrier = 'until [ $(wc -l < "$directory/hosts.log") = 4 ]; do sleep 0.01; done'
    for host in ("n1", "n2", "n3", "n4"):
        refusal = f"echo connect to host {host}: refused >&2; exit 255"
        mock_ssh.set_login_script(host, f"{barrier}; {refusal}")
    result = banyan.run_job(*mock_ssh.get_options("n[1-4]"), "true")
    result.assert_failure(125, "on hosts n[1-4]: ", "connect to host HOST: refused")
    assert len(result.stderr.splitlines()) == 1


def test_every_one_of_many_refusals_keeps_its_cause(banyan, mock_ssh):
    """An ensemble attempts all hosts, so spawns begin while the events of others are queued."""
    mock_ssh.path.write_text("#!/bin/sh\nsleep 0.002; echo refused >&2; exit 255\n")
    result = banyan.run_job(*mock_ssh.get_options("n[1-2000]"), "--members=2", "true")
    result.assert_failure(125, "on hosts n[1-2000]: ", "status 255: refused")


def test_silent_refusal_is_not_repeated(mock_ssh, start_job):
    mock_ssh.set_login_script("n3", "exit 255")
    start_job().wait_for_exit(10).assert_failure(125, "host n3", "status 255")
    assert mock_ssh.get_contacted_hosts().count("n3") == 1


def test_refusal_counts_the_hosts_that_were_not_attempted(mock_ssh, start_job):
    mock_ssh.set_login_script("n3", "echo refused >&2; exit 255")
    start_job().wait_for_exit(10).assert_failure(125, "host n3", "6 other hosts were not attempted")
    assert len(mock_ssh.get_contacted_hosts()) == 1


# The hosts behind the hung one start after five callback latencies, so 3 s need idle cores.
@pytest.mark.parametrize(
    "timeout_s",
    [
        pytest.param(3, marks=pytest.mark.cpu_count(4)),
        pytest.param(9, marks=pytest.mark.release_only),
    ],
)
@pytest.mark.parametrize("host", HOSTS_AT_EACH_DEPTH)
def test_hung_spawn(mock_ssh, start_job, host, timeout_s):
    mock_ssh.set_login_script(host, "sleep 600")
    result = start_job("--launch-timeout", f"{timeout_s}s").wait_for_exit(timeout_s + 7)
    if timeout_s == 9:
        assert remove_stall_warning(result).endswith(f"waiting for host {host}")
    assert result.assert_failure(125, "6 of 7", f"no response from host {host}").stdout == ""


@pytest.mark.parametrize("separator", ["&", ";"], ids=["concurrent", "sequential"])
def test_doubled_spawn_runs_no_rank_twice(mock_ssh, start_job, tmp_path, separator):
    for host in HOSTS_AT_EACH_DEPTH:
        start_daemon = f'sh -c "$*" < {tmp_path}/{host}'
        script = f"cat > {tmp_path}/{host}; {start_daemon} {separator} {start_daemon}; exit"
        mock_ssh.set_login_script(host, script)
    result = start_job().wait_for_exit().assert_success()
    assert result.get_sorted_lines() == ALL_RANKS
    assert result.stderr == ""


@pytest.mark.parametrize("epilogue", ["exit 255", "exec sleep 600"])
def test_ssh_is_irrelevant_after_the_callback(mock_ssh, start_job, epilogue):
    for host in HOSTS_AT_EACH_DEPTH:
        mock_ssh.set_login_script(host, f'sh -c "$*"; {epilogue}')
    assert start_job().wait_for_exit(10).assert_success().get_sorted_lines() == ALL_RANKS


def test_ssh_that_drops_stdin_is_diagnosed(mock_ssh, start_job):
    mock_ssh.set_login_script("n5", "exec < /dev/null")
    start_job().wait_for_exit(10).assert_failure(125, "host n5", "stdin")


def test_missing_ssh_command(banyan):
    result = banyan.run_job(
        "--ssh-command", "/missing/ssh", "--interface", "lo", "--hosts", "a", "true"
    )
    result.assert_failure(125, "host a", "/missing/ssh", "No such file")


def test_daemon_refuses_input_that_is_not_a_ticket(banyan):
    with BANYAN.open("rb") as invalid_bytes:
        result = banyan.start_command(BANYAN, "daemon", stdin=invalid_bytes).wait_for_exit()
    assert result.exit_status == 125
    assert "ticket" in result.stderr


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_interior_daemon_fails_before_the_commit(stalled_job, tmp_path, fault):
    wait_until(lambda: find_interior_daemon(stalled_job), "n5 has a daemon").send_signal(fault)
    if fault == signal.SIGSTOP:  # The warning's 4 s must not begin long before n5's silence.
        (tmp_path / "resume.n0").touch()
    result = stalled_job.wait_for_exit(30)
    if fault == signal.SIGSTOP:
        assert "n5" in remove_stall_warning(result)
    assert result.assert_failure(125, "on host n5").stdout == ""


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_root_fails_before_the_commit(banyan, stalled_job, fault):
    stalled_job.find_root().send_signal(fault)
    banyan.assert_no_strays()
    stalled_job.wait_for_exit().assert_failure(125, "root")


def test_launcher_is_killed_before_the_commit(banyan, stalled_job):
    stalled_job.process.kill()
    banyan.assert_no_strays()


def test_children_of_a_hung_ssh_wrapper_end_with_the_root(banyan, mock_ssh, start_job):
    for host in ("n0", "n6"):
        mock_ssh.set_login_script(host, "sleep 600")
    job = start_job()
    wait_until(lambda: len(mock_ssh.get_contacted_hosts()) == 7, "every spawn has begun")
    job.find_root().kill()
    banyan.assert_no_strays()


def test_pauses_before_the_commit_are_tolerated(stalled_job, tmp_path):
    for process in (stalled_job.find_root(), find_interior_daemon(stalled_job)):
        process.suspend()
        time.sleep(3)
        process.resume()
    for host in ("n0", "n6"):
        (tmp_path / f"resume.{host}").touch()
    assert stalled_job.wait_for_exit().assert_success().get_sorted_lines() == ALL_RANKS


def test_ssh_command_that_cannot_be_executed_names_the_cause(mock_ssh, start_job):
    mock_ssh.path.write_text("#!/missing/interpreter\n")
    start_job().wait_for_exit().assert_failure(125, "cannot execute", "interpreter is missing")


def test_descendants_are_gone_when_a_remote_job_has_succeeded(banyan, mock_ssh):
    script = "setsid sleep 600 >/dev/null 2>&1 & echo $!"
    result = banyan.run_job(*mock_ssh.get_options("n[0-3]"), "sh", "-c", script).assert_success()
    assert [psutil.pid_exists(int(pid)) for pid in result.stdout.split()] == [False] * 4
    banyan.assert_no_strays(timeout_s=3)  # far below a lease: the root has stopped the daemons


def test_emulated_bad_hosts_are_replaced_or_awaited(banyan):
    options = ["--local-nodes", 12, "--ppn", 1, "--spare-nodes", 5]
    result = banyan.run_job(*options, "--spawn-faults", "2,3,4,200ms", *PRINT_RANK)
    assert result.assert_success().get_sorted_lines() == ALL_RANKS


@pytest.mark.parametrize(
    ("faults", "exit_status", "message"),
    [
        ("1,0,0,0", 125, "refused by --spawn-faults"),
        ("0,1,0,0", 125, "of 3 daemons started"),
        ("0,0,1,40d", 125, "of 3 daemons started"),
        ("2,2,0,0", 2, "names 4 nodes, but the tree has 3"),
        ("1,1", 2, "three counts and a time"),
    ],
)
def test_emulated_bad_host_fails_a_launch_without_spares(banyan, faults, exit_status, message):
    timeout = "20" if "refused" in message else "0.5"
    options = ["--local-nodes", 3, "--launch-timeout", timeout, "--spawn-faults", faults]
    banyan.run_job(*options, "true").assert_failure(exit_status, message)
