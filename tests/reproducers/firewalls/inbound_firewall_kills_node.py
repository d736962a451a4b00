#!/usr/bin/env python3
"""A stateful firewall drops the new incoming connections of node 0 for 12 s. The root crashes.
The successor on node 0 exits, and the next one declares node 0 dead, although that can dial it."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, Cluster, read_file, run_case, send_signal

NODE_COUNT = 8
FIREWALL_DURATION_S = 12


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_tree()
    launcher = cluster.start_job()
    time.sleep(3)
    if not IS_CONTROL:
        chain = cluster.drop_packets(
            cluster.hosts, [0], is_symmetric=False, condition="tcp flags & (syn | ack) == syn"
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
