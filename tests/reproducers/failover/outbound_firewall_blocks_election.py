#!/usr/bin/env python3
"""A stateful firewall drops the new outgoing connections of node 0. The root crashes.
Node 0 answers pings, so no other node starts a candidate, and the tree ends."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, Cluster, read_file, run_case, send_signal

NODE_COUNT = 8


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_tree()
    launcher = cluster.start_job()
    time.sleep(1)
    if not IS_CONTROL:
        cluster.drop_packets(
            [0], cluster.hosts, is_symmetric=False, condition="tcp flags & (syn | ack) == syn"
        )
    time.sleep(1)
    send_signal(cluster.find_processes("root"))
    open("stop", "w").close()
    status = launcher.wait(60)
    cluster.print_log(4)
    finished_count = len(cluster.read_events("finished"))
    print(
        f"{finished_count} of {NODE_COUNT} ranks finished; status {status}; "
        f"{len(cluster.find_processes('daemon'))} daemons and "
        f"{len(cluster.find_processes('rank'))} ranks remain",
        read_file("job.err"),
    )
    return finished_count < NODE_COUNT or status != 0


run_case(find_bug)
