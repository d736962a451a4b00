#!/usr/bin/env python3
"""In a resident tree of two nodes a firewall rejects the path between the nodes. A short
pause of the root ends the tree."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case, send_signal


def find_bug():
    cluster = Cluster(2)
    cluster.reject_packets(0, 1)
    cluster.reject_packets(1, 0)
    cluster.start_tree()
    launcher = cluster.start_job()
    time.sleep(3)
    for _ in range(0 if IS_CONTROL else 3):
        root = cluster.find_processes("root", [LOGIN])
        send_signal(root, signal.SIGSTOP)
        time.sleep(0.6)
        send_signal(root, signal.SIGCONT)
        time.sleep(2)
    open("stop", "w").close()
    status = launcher.wait(60)
    daemon_count = len(cluster.find_processes("daemon"))
    cluster.print_log()
    print(
        f"status {status}, {read_file('job.err').strip()!r}; {daemon_count} of 2 daemons are "
        f"running"
    )
    return status != 0 or daemon_count != 2


run_case(find_bug)
