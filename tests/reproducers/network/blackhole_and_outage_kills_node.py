#!/usr/bin/env python3
"""The path between the root's host (node 0) and node 2 is blackholed. A later 2.7 s outage
of node 2 kills it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, Cluster, run_case, run_command, wait_until


def find_bug():
    cluster = Cluster(3)
    assert (
        cluster.start_banyan(0, "start", "start", "--tree", "tree", *cluster.host_options).wait()
        == 0
    )
    launcher = cluster.start_job(rank_arguments=[8, 600000])
    run_command(
        "nft",
        "add set bridge faults ports { type ifname; flags timeout; };"
        "add chain bridge faults outage { type filter hook forward priority 0; };"
        "add rule bridge faults outage iifname @ports drop; add rule bridge faults outage "
        "oifname @ports drop",
    )
    if not IS_CONTROL:
        cluster.drop_packets([0], [2])
    assert not wait_until(cluster.get_dead_ranks, 6), "the blackhole alone has killed a node"
    for attempt in range(8):
        run_command(
            "nft", "add element bridge faults ports { v2 timeout 2700ms }"
        )  # the kernel ends the outage
        print(f"outage {attempt}")
        if wait_until(cluster.get_dead_ranks, 8.15):
            break
    return cluster.stop_job(launcher, 60) != 0


run_case(find_bug)
