#!/usr/bin/env python3
"""The switch port of node 0 drops full-size packets. Node 3 crashes. Nodes 0 and 1
never learn it, and the job hangs."""

import sys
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


def find_bug():
    cluster = Cluster(4)
    launcher = cluster.start_job("--radix", 2, rank_arguments=[2048])
    time.sleep(1)
    if not IS_CONTROL:
        cluster.drop_packets(cluster.hosts, [0], condition="ip length > 1400")
    time.sleep(2)
    crash_time = get_time()
    send_signal(cluster.find_processes("daemon", [3]))
    time.sleep(1)
    open("stop", "w").close()
    wait_until(lambda: launcher.poll() is not None, 45)
    delays = {
        rank: round(event_time - crash_time, 2)
        for event_time, rank, ranks in reversed(cluster.read_events("dead"))
        if 3 in ranks
    }
    # A fix may declare node 0 dead.
    late_ranks = [
        rank
        for rank in range(3)
        if delays.get(rank, 99) > 10 and rank not in cluster.get_dead_ranks()
    ]
    cluster.start_banyan(LOGIN, "status", "status").wait(30)
    cluster.print_log()
    print(read_file("status.out"), end="")
    print(
        f"launcher status {launcher.poll()} {get_time() - crash_time:.0f} s after the crash; "
        f"seconds until each rank knew of it: {delays}; survivors that did not know within 10 s: "
        f"{late_ranks}"
    )
    return launcher.poll() is None or bool(late_ranks)


run_case(find_bug)
