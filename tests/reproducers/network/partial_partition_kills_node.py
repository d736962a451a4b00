#!/usr/bin/env python3
"""Rack A (the root, nodes 0-11) and rack B (nodes 14-15) cannot reach each other. Rack C (nodes
12-13) reaches both."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, run_case, wait_until


def find_bug():
    cluster = Cluster(16)
    launcher = cluster.start_job(rank_arguments=[8, 600000])
    time.sleep(1)
    # The control blackholes only the root's paths to rack B.
    cluster.drop_packets([LOGIN] if IS_CONTROL else [LOGIN, *range(12)], [14, 15])
    wait_until(cluster.get_dead_ranks, 20)
    return cluster.stop_job(launcher, 70) != 0


run_case(find_bug)
