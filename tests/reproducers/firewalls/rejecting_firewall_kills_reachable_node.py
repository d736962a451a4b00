#!/usr/bin/env python3
"""A node's firewall starts to reject the root's host and four nodes. Three other nodes reach
it, so it must survive. CONTROL=1 drops the same packets instead."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case, wait_until

REJECTED_HOSTS = (LOGIN, 0, 2, 3, 4)
FILTERED_NODE = 1


def find_bug():
    cluster = Cluster(8)
    launcher = cluster.start_job("--radix", 2, rank_arguments=[8, 100])
    time.sleep(1)
    for source in REJECTED_HOSTS:
        if IS_CONTROL:
            cluster.drop_packets([source], [FILTERED_NODE], is_symmetric=False)
        else:
            cluster.reject_packets(source, FILTERED_NODE)
    has_dead_rank = wait_until(cluster.get_dead_ranks, 6)
    assert launcher.poll() is None, read_file("job.err")
    cluster.print_log(4)
    print(f"dead ranks: {cluster.get_dead_ranks()}; expected none")
    return has_dead_rank


run_case(find_bug)
