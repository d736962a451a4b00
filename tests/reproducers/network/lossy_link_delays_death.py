#!/usr/bin/env python3
"""The paths between 15 disjoint pairs of nodes lose 55% of their packets, and a rank
of another node is killed."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, Cluster, get_time, run_case, send_signal

NODE_COUNT = 32
LOSS_PERCENT = 55


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_job("--radix", 2, rank_arguments=[1000, 100])
    # The control blackholes the same paths, which banyan routes around.
    condition = "" if IS_CONTROL else f"numgen random mod 100 < {LOSS_PERCENT}"
    for node in range(0, NODE_COUNT - 2, 2):
        cluster.drop_packets([node], [node + 1], condition=condition)
    time.sleep(2)
    send_signal(cluster.find_processes("rank", [NODE_COUNT - 1]))
    kill_time = get_time()
    cluster.wait_for_death_events(NODE_COUNT - 1, 20)
    has_late_rank = False
    for kind in ("dead", "fence_error"):
        delays = {
            rank: event_time - kill_time
            for event_time, rank, _ in reversed(cluster.read_events(kind))
        }
        late_ranks = {
            rank: round(delays.get(rank, float("inf")), 1)
            for rank in range(NODE_COUNT - 1)
            if delays.get(rank, 20) > 10
        }
        print(
            f"{kind}: last event after {max(delays.values(), default=0):.1f} s; delays over 10 s "
            f"by rank (inf: over 20 s): {late_ranks}"
        )
        has_late_rank |= bool(late_ranks)
    print("dead ranks:", cluster.get_dead_ranks())
    return has_late_rank


run_case(find_bug)
