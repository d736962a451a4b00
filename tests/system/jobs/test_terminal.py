"""The launcher's stdin, job control and progress line."""

import hashlib
import os
import random
import select
import signal
import subprocess
import time

import psutil
import pytest
from harness import wait_until

ON_RANK_ZERO = '[ "$BANYAN_RANK" = 0 ] || exec cat; '


@pytest.fixture
def terminal():
    controller, device = os.openpty()
    yield controller, device
    os.close(controller)
    os.close(device)


def read_until(descriptor, expected_bytes):
    data = b""
    while expected_bytes not in data:
        assert select.select([descriptor], [], [], 30)[0], data
        data += os.read(descriptor, 1)
    return data


def test_hundred_megabytes_reach_a_slow_rank_zero_intact(banyan, tmp_path):
    data = random.Random(1).randbytes(100_000_000)
    (tmp_path / "input").write_bytes(data)
    script = ON_RANK_ZERO + "echo ready; until [ -e go ]; do sleep 0.1; done; md5sum"
    with (tmp_path / "input").open("rb", buffering=0) as stdin:
        job = banyan.start_job("--local-nodes", 3, "sh", "-c", script, stdin=stdin, cwd=tmp_path)
        job.wait_for_output("ready")
        time.sleep(1)
        assert stdin.tell() < 4 << 20
    (tmp_path / "go").touch()
    expected_stdout = f"ready\n{hashlib.md5(data).hexdigest()}  -\n"
    assert job.wait_for_exit().assert_success().stdout == expected_stdout


def test_input_is_interactive_and_need_not_end(banyan):
    script = 'read -r line; echo "got $line"; read -r line'
    job = banyan.start_job("sh", "-c", script, stdin=subprocess.PIPE, bufsize=0)
    with job.process.stdin as stdin:
        stdin.write(b"first\n")
        job.wait_for_output("got first")
        stdin.write(b"second\n")
        job.wait_for_exit().assert_success()


def test_rank_that_closes_endless_input_is_unaffected(banyan):
    with open("/dev/zero", "rb") as stdin:
        banyan.run_job("sh", "-c", "exec <&-; sleep 0.3", stdin=stdin).assert_success()


def test_stdin_none_leaves_the_input_unread(banyan):
    with open(__file__, "rb", buffering=0) as stdin:
        assert banyan.run_job("--stdin", "none", "cat", stdin=stdin).assert_success().stdout == ""
        assert stdin.tell() == 0


def test_background_launch_reads_the_terminal_once_in_the_foreground(banyan, terminal):
    controller, device = terminal
    script = '"$@" & read -r line; fg >/dev/null'
    job = banyan.start_job(
        *("sh", "-c", "echo ready; head -n 1"),
        prefix=["setsid", "--ctty", "sh", "-mc", script, "sh"],
        stdin=device,
        start_new_session=False,
    )
    job.wait_for_output("ready")
    os.write(controller, b"for the shell\nfor the rank\n")
    assert job.wait_for_exit().assert_success().stdout == "ready\nfor the rank\n"


def test_sigtstp_stops_the_ranks_and_sigcont_continues_them(banyan):
    job = banyan.start_job("--local-nodes", 2, "sleep", 600, prefix=["env", "--default-signal"])
    processes = [job.find_rank(0), job.find_rank(1), job.find_launcher()]

    def count_stopped_processes():
        return [process.status() for process in processes].count(psutil.STATUS_STOPPED)

    for _ in range(2):
        job.process.send_signal(signal.SIGTSTP)
        wait_until(lambda: count_stopped_processes() == 3, "all processes stop")
        job.process.send_signal(signal.SIGCONT)
        wait_until(lambda: count_stopped_processes() == 0, "all processes continue")
    job.process.terminate()
    job.wait_for_exit().assert_failure(128 + signal.SIGTERM)


def test_progress_line_names_the_awaited_hosts_and_is_erased(banyan, mock_ssh, terminal, tmp_path):
    controller, device = terminal
    for host in ("n2", "n3", "n4"):
        mock_ssh.set_login_script(host, f"until [ -e {tmp_path}/go ]; do sleep 0.1; done")
    options = mock_ssh.get_options("n[1-5]")
    redirected_job = banyan.start_job(*options, "true")
    job = banyan.start_job(*options, "true", stderr=device)
    read_until(controller, b"banyan: 2 of 5 daemons started; waiting for hosts n[2-4]")
    (tmp_path / "go").touch()
    job.wait_for_exit().assert_success()
    assert os.read(controller, 4096).endswith(b"\r\033[K")
    assert redirected_job.wait_for_exit().assert_success().stderr == ""
