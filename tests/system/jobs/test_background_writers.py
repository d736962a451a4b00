"""Descendants that still have a rank's stdout or stderr open after the rank's exit."""

import os
import sys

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
