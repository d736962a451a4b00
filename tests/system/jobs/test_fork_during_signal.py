"""Processes that a rank forks after the daemon has sent the signal that ends the job."""

import signal
import sys

import pytest

# The child prints "finished" if it gets no SIGTERM within argv[1] seconds.
PROLOGUE = """
import ctypes, os, sys, threading, time
from signal import *

def fork_child(*_):
    if os.fork() == 0:
        signal(SIGTERM, SIG_DFL)
        pthread_sigmask(SIG_SETMASK, [])
        time.sleep(float(sys.argv[1]))
        print("finished", flush=True)
        os._exit(0)

def wait_for_pending_signal(*blocked_signals):
    pthread_sigmask(SIG_BLOCK, blocked_signals)
    print("ready", flush=True)
    while not sigpending():
        time.sleep(0.01)
"""


def terminate_job(banyan, script, child_duration_s, *wrapper):
    job = banyan.start_job(
        "-n", 1, *wrapper, sys.executable, "-c", PROLOGUE + script, child_duration_s
    )
    job.wait_for_output("ready")
    job.process.send_signal(signal.SIGTERM)
    return job.wait_for_exit().assert_failure(128 + signal.SIGTERM, "SIGTERM")


@pytest.mark.parametrize("wrapper", [(), ("sh", "-c", '"$@"; exit', "sh")], ids=["rank", "wrapped"])
def test_child_forked_while_the_signal_is_pending_gets_it(banyan, wrapper):
    """A shell blocks these signals around each fork."""
    script = """
wait_for_pending_signal(SIGTERM, SIGCHLD)
fork_child()
pthread_sigmask(SIG_SETMASK, [])"""
    assert terminate_job(banyan, script, 600, *wrapper).stdout == "ready\n"


@pytest.mark.parametrize(
    "script",
    [
        "signal(SIGTERM, lambda *_: None); wait_for_pending_signal(SIGTERM, SIGCHLD)",
        "wait_for_pending_signal(SIGTERM)",
        "signal(SIGTERM, SIG_IGN); wait_for_pending_signal(SIGCONT)",
        "ctypes.CDLL(None).signalfd(-1, bytes([255]) * 128, 0); "
        "wait_for_pending_signal(SIGTERM, SIGCHLD)",
        "pthread_sigmask(SIG_BLOCK, [SIGTERM]); "
        "threading.Thread(target=pause, daemon=True).start(); wait_for_pending_signal(SIGCHLD)",
    ],
    ids=["handled", "awaited", "ignored", "signalfd", "thread"],
)
def test_child_of_a_rank_that_outlives_the_signal_keeps_the_grace_period(banyan, script):
    assert terminate_job(banyan, f"{script}; fork_child()", 0.3).stdout == "ready\nfinished\n"
