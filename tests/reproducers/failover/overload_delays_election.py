#!/usr/bin/env python3
# Known issue: see docs/known-issues.md.
"""The root and the 8 lowest of 20 nodes lose their network, while the other daemons wait 60 ms for
a CPU after every 20 ms. The root must be replaced after 0.8 s, and 0.7 s more for those waits.
CONTROL=1 omits the waits."""

import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    LOGIN,
    Cluster,
    get_time,
    read_file,
    run_case,
    send_signal,
    wait_until,
)

LOST_NODE_COUNT = 8
MAX_ELECTION_DURATION_S = 1.5


def throttle_processes(pids):
    while True:
        send_signal(pids, signal.SIGSTOP)
        time.sleep(0.06)
        send_signal(pids, signal.SIGCONT)
        time.sleep(0.02)


def find_bug():
    cluster = Cluster(20)
    cluster.start_tree()
    daemons = cluster.find_processes("daemon", cluster.nodes[LOST_NODE_COUNT:])
    assert daemons
    if not IS_CONTROL:
        threading.Thread(target=throttle_processes, args=[daemons], daemon=True).start()
    time.sleep(1)
    cluster.isolate_hosts([LOGIN, *range(LOST_NODE_COUNT)])
    failure_time = get_time()
    assert wait_until(lambda: "root_elected" in read_file("tree.log"), 10), "no root was elected"
    duration_s = get_time() - failure_time
    cluster.print_log()
    print(f"the election took {duration_s:.2f} s, expected at most {MAX_ELECTION_DURATION_S}")
    return duration_s > MAX_ELECTION_DURATION_S


run_case(find_bug)
