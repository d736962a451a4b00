#!/usr/bin/env python3
"""A stateful firewall drops the new outgoing connections of node 1 of 2. The root crashes.
The successor on node 0 recovers, but exits for lack of a ping. Node 1 cannot win: the tree ends."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, Cluster, read_file, run_case, send_signal

NODE_COUNT = 2
FIREWALL_DURATION_S = 15


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_tree()
    launcher = cluster.start_job()
    time.sleep(3)
    if not IS_CONTROL:
        chain = cluster.drop_packets(
            [1], cluster.hosts, is_symmetric=False, condition="tcp flags & (syn | ack) == syn"
        )
    time.sleep(1)
    send_signal(cluster.find_processes("root"))
    time.sleep(FIREWALL_DURATION_S - 1)
    if not IS_CONTROL:
        cluster.restore_packets(chain)
    open("stop", "w").close()
    status = launcher.wait(60)
    cluster.print_log()
    finished_count = len(cluster.read_events("finished"))
    print(f"{finished_count} of {NODE_COUNT} ranks finished; status {status}", read_file("job.err"))
    return finished_count < NODE_COUNT or status != 0


run_case(find_bug)
