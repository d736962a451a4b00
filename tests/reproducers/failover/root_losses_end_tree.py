#!/usr/bin/env python3
"""Each new root freezes as soon as it has recovered the jobs. A root is elected every 0.8
s, yet the tree ends."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, Cluster, read_file, run_case, send_signal, wait_until


def find_bug():
    cluster = Cluster(3)
    cluster.start_tree()
    launcher = cluster.start_job()
    time.sleep(1)
    roots = cluster.find_processes("root")
    for index in range(20):
        send_signal(roots, signal.SIGSTOP)
        if not wait_until(
            lambda roots=roots: cluster.find_processes("root").keys() - roots.keys(), 3, 0.001
        ):
            break
        roots = cluster.find_processes("root")
        wait_until(
            lambda index=index: read_file("tree.log").count("root_recovered") > index, 3, 0.001
        )
        if IS_CONTROL:
            time.sleep(0.5)
    open("stop", "w").close()
    send_signal(roots, signal.SIGCONT)
    status = launcher.wait(60)
    cluster.print_log(16)
    print(
        f"{read_file('tree.log').count('root_elected')} roots were elected; status {status}, "
        f"{read_file('job.err').strip()!r}"
    )
    return status != 0


run_case(find_bug)
