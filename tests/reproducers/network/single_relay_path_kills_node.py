#!/usr/bin/env python3
"""Of 64 nodes, each of the last four reaches only one other node, which reaches the root.
Nobody may die. CONTROL=1 leaves them a path to a quarter of the nodes."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, Cluster, run_case, wait_until

RELAYS_BY_NODE = {60: 20, 61: 21, 62: 22, 63: 23}


def find_bug():
    cluster = Cluster(64)
    cluster.start_job(rank_arguments=[8, 600000])
    for node, relay in RELAYS_BY_NODE.items():
        relays = range(20, 36) if IS_CONTROL else [relay]
        cluster.drop_packets([node], cluster.get_others([node, *relays]))
    wait_until(cluster.get_dead_ranks, 10)
    cluster.print_log()
    print(f"dead ranks {cluster.get_dead_ranks()}, expected none")
    return bool(cluster.get_dead_ranks())


run_case(find_bug)
