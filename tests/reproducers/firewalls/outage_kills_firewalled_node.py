#!/usr/bin/env python3
"""A node that rejects the root's host and four of seven peers must survive network outages of
1.5 s. CONTROL=1 omits the outages."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, run_case, wait_until


def find_bug():
    cluster = Cluster(8)
    cluster.start_job("--radix", 2, rank_arguments=[8, 100])
    time.sleep(1)
    for source in (LOGIN, 0, 2, 3, 4):
        cluster.reject_packets(source, 1)
    assert not wait_until(cluster.get_dead_ranks, 3)
    for _ in range(4):
        if not IS_CONTROL:
            chain = cluster.isolate_hosts(cluster.hosts)
            time.sleep(1.5)
            cluster.restore_packets(chain)
        if wait_until(cluster.get_dead_ranks, 2):
            print(f"dead ranks: {cluster.get_dead_ranks()}; expected none")
            return True
    return False


run_case(find_bug)
