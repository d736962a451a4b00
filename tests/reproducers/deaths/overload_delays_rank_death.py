#!/usr/bin/env python3
"""A small tree that counted as overloaded bypassed no node, so each paused node on the path of a
rank's death delayed it by its whole pause. With CONTROL=1 the tree is not overloaded."""

import itertools
import math
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, Cluster, get_time, run_case, send_signal

NODE_COUNT = 32
TARGET_NODE = 0
# At radix 2: the ancestors of the last node, from the root down.
BLOCKING_NODES = [16, 24, 28, 30]
BLOCKING_PAUSE_S, BLOCKING_INTERVAL_S = 3, 2.75
# Their silences begin in different rounds, which the root takes for an overload.
OVERLOAD_NODES = [1 + 7 * index % 15 for index in range(15)]
OVERLOAD_PAUSE_S, OVERLOAD_INTERVAL_S = 1.8, 0.25
OVERLOAD_LEAD_S = 6


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_job("--radix", 2)
    daemon_pids = {node: pid for pid, node in cluster.find_processes("daemon").items()}
    target_pids = cluster.find_processes("rank", [TARGET_NODE])

    def pause_in_turn(nodes, duration_s, interval_s):
        for node in nodes:
            pids = [daemon_pids[node]]
            send_signal(pids, signal.SIGSTOP)
            threading.Timer(duration_s, send_signal, (pids, signal.SIGCONT)).start()
            time.sleep(interval_s)

    def start_pauses(*arguments):
        threading.Thread(target=pause_in_turn, args=arguments, daemon=True).start()

    if not IS_CONTROL:
        start_pauses(itertools.cycle(OVERLOAD_NODES), OVERLOAD_PAUSE_S, OVERLOAD_INTERVAL_S)
        time.sleep(OVERLOAD_LEAD_S)
    start_pauses(BLOCKING_NODES, BLOCKING_PAUSE_S, BLOCKING_INTERVAL_S)
    time.sleep(0.1)
    send_signal(target_pids)
    failure_time = get_time()
    cluster.wait_for_death_events(NODE_COUNT - 1, 60)
    observer_ranks = set(cluster.nodes) - {TARGET_NODE, *BLOCKING_NODES, *OVERLOAD_NODES}
    delays_s = {}
    for event_time, rank, dead_ranks in cluster.read_events("dead"):
        if TARGET_NODE in dead_ranks:
            delays_s.setdefault(rank, event_time - failure_time)
    max_delay_s = max(delays_s.get(rank, math.inf) for rank in observer_ranks)
    print(f"ranks of unpaused nodes had the death after {max_delay_s:.1f} s; expected at most 10")
    return max_delay_s > 10


run_case(find_bug)
