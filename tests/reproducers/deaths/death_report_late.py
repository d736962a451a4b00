#!/usr/bin/env python3
# Known issue: see docs/known-issues.md.
"""A node loses its network, and faults that the system tolerates delay the report beyond
10 s.

usage: death_report_late.py [root_pauses | root_losses]
  root_pauses  a cold root pauses three times for 2.9 s, 1 s apart
  root_losses  each root of a resident tree freezes 0.1 s after it has recovered, at most 12 times
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    LOGIN,
    SECOND_LOGIN,
    Cluster,
    get_time,
    read_file,
    run_case,
    send_signal,
    wait_until,
)


def find_bug():
    is_resident = sys.argv[1:] == ["root_losses"]
    cluster = Cluster(5)
    if is_resident:
        cluster.start_tree()
    cluster.start_job(host=SECOND_LOGIN if is_resident else LOGIN)
    time.sleep(1)
    cluster.isolate_hosts([4])
    failure_time = get_time()
    for index in range(0 if IS_CONTROL else 12 if is_resident else 3):
        time.sleep(0.1 if is_resident else 1)
        if cluster.get_dead_ranks():
            break
        roots = cluster.find_processes("root")
        send_signal(roots, signal.SIGSTOP)
        if is_resident:
            wait_until(
                lambda index=index: read_file("tree.log").count("root_recovered") > index, 5, 0.005
            )
        else:
            time.sleep(2.9)
        send_signal(roots, signal.SIGCONT)
    wait_until(
        lambda: (
            len(cluster.read_events("dead")) >= 4 and len(cluster.read_events("fence_error")) >= 4
        ),
        30,
    )
    delays = {
        kind: [round(event[0] - failure_time, 2) for event in cluster.read_events(kind)]
        for kind in ("dead", "fence_error")
    }
    cluster.print_log()
    print(
        f"seconds from the failure until the 4 survivors had the death and the fence's error: "
        f"{delays}; expected at most 10"
    )
    return any(len(values) < 4 or max(values) > 10 for values in delays.values())


run_case(find_bug)
