#!/usr/bin/env python3
"""One node loses its paths to the other nodes but keeps that to the root, and another
node's rank is killed. The search for a relay tries the root only once in NODE_COUNT candidates."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, Cluster, get_time, run_case, send_signal

NODE_COUNT = 40
PARTITIONED_NODE = 34
KILLED_RANK = 7
TIMEOUT_S = 14


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_job()
    if not IS_CONTROL:
        cluster.drop_packets([PARTITIONED_NODE], cluster.nodes)
    time.sleep(1)
    send_signal(cluster.find_processes("rank", [KILLED_RANK]))
    kill_time = get_time()
    cluster.wait_for_death_events(NODE_COUNT - 1, TIMEOUT_S)
    survivors = set(cluster.nodes) - {KILLED_RANK, *cluster.get_dead_ranks()}
    has_late_rank = False
    for kind in ("dead", "fence_error"):
        late_ranks = survivors - {
            rank for event_time, rank, _ in cluster.read_events(kind) if event_time < kill_time + 10
        }
        print(f"survivors without a {kind} event within 10 s: {sorted(late_ranks)}")
        has_late_rank |= bool(late_ranks)
    print("dead ranks:", cluster.get_dead_ranks())
    return has_late_rank


run_case(find_bug)
