#!/usr/bin/env python3
"""A rank that has exited normally 0.5 s before its node's crash is in the dead set if the root
pauses meanwhile."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from private_cluster import (
    IS_CONTROL,
    compile_program,
    get_status,
    run_banyan,
    run_test,
    send_signal,
    start_banyan,
    wait_until,
)


def test_dead_set():
    program = compile_program("finish_then_report_dead_set")
    run_banyan("start", "--tree", "tree", "--local-nodes", 3, "--ppn", 1)
    job = start_banyan(
        "run",
        "--tree",
        "tree",
        "-n",
        3,
        "--on-failure",
        "continue",
        program,
        stdout=subprocess.PIPE,
    )
    wait_until(lambda: os.path.exists("daemon_pid"), "the last rank runs")
    daemon_pid, rank_pid = map(int, Path("daemon_pid").read_text().split())
    paused_pids = [] if IS_CONTROL else [get_status("tree")["root_pid"]]
    time.sleep(0.5)

    send_signal(paused_pids, signal.SIGSTOP)
    open("finish", "w").close()
    wait_until(
        lambda: not os.path.exists(f"/proc/{rank_pid}"), "the daemon has reaped the last rank"
    )
    time.sleep(0.5)
    send_signal([daemon_pid], signal.SIGKILL)
    time.sleep(2)
    send_signal(paused_pids, signal.SIGCONT)

    time.sleep(3)
    open("report", "w").close()
    output = job.communicate(timeout=60)[0].strip()
    print(output)
    return {"dead rank ranges: 0": 0, "dead rank ranges: 1": 1}.get(output, 2)


run_test(test_dead_set)
