"""Descendants that still have a rank's stdout or stderr open after the rank's exit."""

import os
import subprocess
import sys
import time

import pytest
from harness import wait_until

# The child's main thread exits, which hides its descriptors in /proc/PID/fd.
THREAD_WRITER = """
import ctypes, os, threading, time

def write_result():
    time.sleep(2)
    os.write(1, b"done")
    os._exit(0)

if os.fork() == 0:
    threading.Thread(target=write_result).start()
    ctypes.CDLL(None).pthread_exit(None)
"""


@pytest.mark.parametrize("options", [[], ["--unbuffered"]], ids=str)
@pytest.mark.parametrize(
    ("descendant", "expected_status"), [("sleep 600 >log 2>&1", 0), ("sleep 600", 125)]
)
def test_only_a_holder_inside_the_job_fails_it(
    banyan, tmp_path, options, descendant, expected_status
):
    script = f"echo $$ >pid; until [ -e opened ]; do sleep 0.02; done; {descendant} &"
    job = banyan.start_job(*options, "--filter-timeout", 2, "sh", "-c", script, cwd=tmp_path)
    pid_path = tmp_path / "pid"
    wait_until(lambda: pid_path.exists() and pid_path.read_text(), "the rank has started")
    descriptor = os.open(f"/proc/{int(pid_path.read_text())}/fd/1", os.O_WRONLY | os.O_NOCTTY)
    with open(descriptor, "wb"):
        (tmp_path / "opened").touch()
        result = job.wait_for_exit(20)
    assert result.exit_status == expected_status, result.stderr


def test_job_waits_for_a_holder_without_a_main_thread(banyan):
    assert banyan.run_job(sys.executable, "-c", THREAD_WRITER).assert_success().stdout == "done"


@pytest.mark.parametrize("script", ["yes &", "exec > >(cat) 2>&1; yes &"])
def test_slow_reader_does_not_suspend_the_timeout_of_an_endless_writer(banyan, script):
    job = banyan.start_job("--filter-timeout", 1, "bash", "-c", script, stdout=subprocess.PIPE)
    deadline = time.monotonic() + 15
    while os.read(job.process.stdout.fileno(), 65536):
        assert time.monotonic() < deadline
        time.sleep(0.005)
    job.wait_for_exit().assert_failure(125, "'yes'", "--filter-timeout")


def test_blocked_filter_keeps_its_timeout_beside_an_idle_descendant(banyan):
    script = "sleep 600 &>/dev/null & echo 2000000 > >(xargs seq)"
    job = banyan.start_job("--filter-timeout", 2, "bash", "-c", script, stdout=subprocess.PIPE)
    first_output = job.process.stdout.read(4 << 20)
    time.sleep(3)
    assert (first_output + job.process.stdout.read()).count(b"\n") == 2000000
    job.wait_for_exit().assert_success()


def test_blocked_filter_keeps_its_timeout_while_it_closes_its_streams(banyan):
    """As xargs and gzip do at their exits, it closes stdin and stdout before stderr."""
    script = "echo > >(read; head -c 8M /dev/zero; exec sleep 0.3 <&- >&-)"
    job = banyan.start_job("--filter-timeout", 2, "bash", "-c", script, stdout=subprocess.PIPE)
    first_output = job.process.stdout.read(2 << 20)
    time.sleep(3)
    assert len(first_output + job.process.stdout.read()) == 8 << 20
    job.wait_for_exit().assert_success()


def test_failed_job_does_not_wait_for_the_kill_timeout(banyan):
    script = "sleep 600 & (sleep 0.3; echo saved) & exit 3"
    result = banyan.run_job("--kill-timeout", 60, "sh", "-c", script, timeout_s=20)
    assert (result.exit_status, result.stdout) == (3, "saved\n")
    assert "sent signal 15 to 'sleep'" in result.stderr


def test_writer_gets_the_signal_beside_a_running_rank_and_its_filter_finishes(banyan, tmp_path):
    script = """
if [ $BANYAN_RANK = 0 ]; then
  exec > >(tac)
  (trap 'sleep 1.5; seq 2; touch saved; exit' TERM; sleep 600 & wait) &
else
  trap '' TERM; until [ -e saved ]; do sleep 0.05; done
fi"""
    options = ["--local-nodes", 1, "-n", 2, "--time-limit", 1.5, "--kill-timeout", 60]
    result = banyan.run_job(*options, "bash", "-c", script, cwd=tmp_path, timeout_s=20)
    assert (result.exit_status, result.stdout) == (124, "2\n1\n")
