#!/usr/bin/env python3
"""Three of the four daemons of a resident tree pause repeatedly for 2.8 s, and answer
heartbeats in between. The tree ends."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, Cluster, read_file, run_case, send_signal


def find_bug():
    cluster = Cluster(4)
    cluster.start_tree()
    launcher = cluster.start_job()
    daemons = cluster.find_processes("daemon", [1, 2, 3])
    time.sleep(1)
    for _ in range(6):
        send_signal(daemons, signal.SIGSTOP)
        time.sleep(2.8)
        send_signal(daemons, signal.SIGCONT)
        time.sleep(1 if IS_CONTROL else 0.012)
    time.sleep(1)
    open("stop", "w").close()
    status = launcher.wait(60)
    cluster.print_log(30)
    print(f"status {status}, {read_file('job.err').strip()!r}")
    recovery_count = sum(
        '"node_recovered"' in line and '"1-3"' in line
        for line in read_file("tree.log").splitlines()
    )
    assert status == 0 or recovery_count >= 2, "the daemons did not answer between the pauses"
    return status != 0


run_case(find_bug)
