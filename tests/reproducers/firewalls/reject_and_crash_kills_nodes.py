#!/usr/bin/env python3
"""The root's host rejects packets from node 0. Later the daemon of node 1 crashes. Node 0
exits: "the root has crashed"."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case, send_signal, wait_until


def find_bug():
    cluster = Cluster(4)
    launcher = cluster.start_job("--on-failure", "continue", rank_arguments=[8, 600000])
    time.sleep(1)
    crashed_node = cluster.find_processes("daemon", [1])
    [observer] = cluster.find_processes("daemon", [0])
    if not IS_CONTROL:
        cluster.reject_packets(0, LOGIN)
    time.sleep(3)

    # Nodes 1, 2 and 3 relay heartbeats to node 0 in turn. The crash falls into the turn of node 1.
    def get_peers():
        return {
            int(fields[2][:2], 16) - 1
            for fields in map(str.split, read_file(f"/proc/{observer}/net/tcp").splitlines())
            if fields[3] == "01"
        } - {LOGIN}

    wait_until(lambda: get_peers() == {1, 3}, 4, 0.005)
    wait_until(lambda: get_peers() == {1}, 4, 0.005)
    time.sleep(0.05)
    send_signal(crashed_node)
    time.sleep(3)
    open("stop", "w").close()
    status = launcher.wait(60)
    finished_ranks = sorted(rank for _, rank, _ in cluster.read_events("finished"))
    cluster.print_log()
    print(
        f"status {status}, {read_file('job.err').strip()!r}; finished ranks {finished_ranks}, "
        f"expected [0, 2, 3]"
    )
    return finished_ranks != [0, 2, 3]


run_case(find_bug)
