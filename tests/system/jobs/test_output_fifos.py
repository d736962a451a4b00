"""A FIFO as one of the launcher's files, whose reader is absent, late or blocked."""

import fcntl
import json
import os
import select
import signal
import time

import pytest
from harness import wait_until


@pytest.fixture
def fifo(tmp_path):
    os.mkfifo(tmp_path / "fifo")
    return tmp_path / "fifo"


@pytest.fixture
def full_fifo(fifo):
    """A FIFO with a reader that reads nothing, and no free capacity."""
    descriptor = os.open(fifo, os.O_RDWR)
    os.write(descriptor, bytes(fcntl.fcntl(descriptor, fcntl.F_GETPIPE_SZ)))
    yield fifo
    os.close(descriptor)


@pytest.mark.parametrize("option", ["--output", "--error", "--report", "--trace"])
def test_time_limit_ends_the_wait_for_a_reader(banyan, fifo, option):
    result = banyan.run_job("--time-limit", 0.3, option, fifo, "true", timeout_s=20)
    result.assert_failure(124, "time limit", f"{fifo} has no reader")


def test_signal_ends_the_wait_for_a_reader(banyan, tmp_path, fifo):
    """A shell starts a background command with SIGINT ignored."""
    prefix = ["sh", "-c", 'trap "" INT; exec "$@"', "sh"]
    job = banyan.start_job("--output", tmp_path / "log", "--report", fifo, "true", prefix=prefix)
    wait_until((tmp_path / "log").exists, "the launcher opens its files")

    def interrupt_launcher():
        job.process.send_signal(signal.SIGINT)
        return job.process.poll() is not None

    wait_until(interrupt_launcher, "the launcher exits")
    job.wait_for_exit().assert_failure(-signal.SIGINT, "SIGINT", f"{fifo} has no reader")


def test_late_and_slow_reader_gets_all_output(banyan, fifo):
    job = banyan.start_job("--time-limit", 60, "--output", fifo, "seq", 100000)
    time.sleep(0.3)
    with open(fifo) as reader:
        select.select([reader], [], [], 20)
        time.sleep(1.5)
        assert reader.read().split() == [str(number) for number in range(1, 100001)]
    assert job.wait_for_exit().assert_success().stderr == ""


def test_reader_gets_the_report(banyan, fifo):
    job = banyan.start_job("--report", fifo, "true")
    assert json.loads(fifo.read_text())["exit_status"] == 0
    job.wait_for_exit().assert_success()


@pytest.mark.parametrize(
    ("option", "command", "expected_status"),
    [("--output", "yes", 124), ("--output", "echo", 124), ("--report", "true", 125)],
)
def test_time_limit_ends_a_blocked_write(banyan, full_fifo, option, command, expected_status):
    result = banyan.run_job("--time-limit", 5, option, full_fifo, command, timeout_s=30)
    assert result.exit_status == expected_status, result.stderr
    assert f"{full_fifo} is blocked" in result.stderr


@pytest.mark.parametrize("option", ["--output", "--report"])
def test_signal_ends_a_blocked_write(banyan, tmp_path, full_fifo, option):
    script = "echo line; touch started; exec sleep 600"
    job = banyan.start_job(option, full_fifo, "sh", "-c", script, cwd=tmp_path)
    wait_until((tmp_path / "started").exists, "the rank has printed")
    job.process.send_signal(signal.SIGINT)
    result = job.wait_for_exit(20)
    assert result.exit_status == -signal.SIGINT, result.stderr
    assert f"{full_fifo} is blocked" in result.stderr
