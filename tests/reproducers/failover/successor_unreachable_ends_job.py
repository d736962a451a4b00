#!/usr/bin/env python3
"""The path between the launcher's host and node 0 is blackholed. A 1.5 s pause of the
root then ends the attached job."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case, send_signal, wait_until


def find_bug():
    cluster = Cluster(4)
    cluster.start_tree()
    launcher = cluster.start_job()
    cluster.drop_packets([LOGIN], [1 if IS_CONTROL else 0])
    time.sleep(5)
    root = cluster.find_processes("root")
    send_signal(root, signal.SIGSTOP)
    time.sleep(1.5)
    send_signal(root, signal.SIGCONT)
    wait_until(lambda: not cluster.find_processes("rank"), 25, 0.2)
    open("stop", "w").close()
    status = launcher.wait(60)
    cluster.print_log()
    print(
        f"status {status}, {read_file('job.err').strip()!r}; "
        f"{len(cluster.read_events('finished'))} of 4 ranks finished"
    )
    return status != 0


run_case(find_bug)
