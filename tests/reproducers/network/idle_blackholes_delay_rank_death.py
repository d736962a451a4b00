#!/usr/bin/env python3
"""Some paths between a node and its parent are blackholed while the ranks compute.
Later one rank is killed."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, get_time, run_case, send_signal, wait_until

NODE_COUNT = 32
KILLED_RANK = 3
BLACKHOLED_PATHS = [(LOGIN, 0), (0, 1), (1, 2), (2, 3)]


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_job("--radix", 2, rank_arguments=[8, 600000])
    time.sleep(2)  # until every control link is idle
    for parent, child in [] if IS_CONTROL else BLACKHOLED_PATHS:
        cluster.drop_packets([parent], [child])
        time.sleep(0.5)
    time.sleep(2)
    send_signal(cluster.find_processes("rank", [KILLED_RANK]))
    kill_time = get_time()
    has_all_events = wait_until(lambda: len(cluster.read_events("dead")) >= NODE_COUNT - 1, 25)
    delays = [event_time - kill_time for event_time, _, _ in cluster.read_events("dead")]
    cluster.print_log()
    print(
        f"dead ranks {cluster.get_dead_ranks()}; {len(delays)} of {NODE_COUNT - 1} survivors "
        f"were told, "
        f"the last after {max(delays, default=0):.1f} s; expected all within 10 s"
    )
    return not has_all_events or max(delays) > 10


run_case(find_bug)
