#!/usr/bin/env python3
# Known issue: see docs/known-issues.md.
"""A node loses its network, and the root pauses twice. Just before the declaration the
paths between the nodes fail, and each level of the tree delays the report further, beyond 10 s.
CONTROL=1 omits the faults of the paths.

usage: path_faults_and_pauses_delay_death.py [loss | firewall]
  loss      the paths lose 90% of their packets
  firewall  the nodes' new outgoing connections are dropped, and their links are reset
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    Cluster,
    get_time,
    run_case,
    run_command,
    send_signal,
    sleep_until,
)

NODE_COUNT = 32
FAILED_NODE = NODE_COUNT - 1
PAUSE_INTERVALS_S = [(1, 3.9), (4.9, 6.2)]
PATH_FAULT_TIME_S = 8.2


def inject_path_faults(cluster):
    if sys.argv[1:] == ["firewall"]:
        condition = "tcp flags & (syn | ack) == syn"
        cluster.drop_packets(cluster.nodes, cluster.hosts, is_symmetric=False, condition=condition)
        for node in cluster.nodes:
            run_command("nsenter", f"--net=/run/netns/h{node}", "sh", "-c", "ss -Kt >/dev/null")
    else:
        condition = "numgen random mod 100 < 90"
        cluster.drop_packets(cluster.nodes, cluster.nodes, is_symmetric=False, condition=condition)


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_job("--radix", 2, rank_arguments=[2048, 100])
    roots = cluster.find_processes("root")
    time.sleep(1.5)
    cluster.isolate_hosts([FAILED_NODE])
    failure_time = get_time()
    for start_s, end_s in PAUSE_INTERVALS_S:
        sleep_until(failure_time + start_s)
        send_signal(roots, signal.SIGSTOP)
        sleep_until(failure_time + end_s)
        send_signal(roots, signal.SIGCONT)
    sleep_until(failure_time + PATH_FAULT_TIME_S)
    if not IS_CONTROL:
        inject_path_faults(cluster)
    cluster.wait_for_death_events(NODE_COUNT - 1, 10)
    has_late_rank = False
    for kind in ("dead", "fence_error"):
        delays = {
            rank: event_time - failure_time
            for event_time, rank, _ in reversed(cluster.read_events(kind))
        }
        max_delay = max(delays.get(rank, float("inf")) for rank in range(FAILED_NODE))
        print(f"{kind}: last survivor after {max_delay:.1f} s; expected at most 10")
        has_late_rank |= max_delay > 10
    print("dead ranks:", cluster.get_dead_ranks())
    return has_late_rank


run_case(find_bug)
