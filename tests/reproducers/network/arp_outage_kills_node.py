#!/usr/bin/env python3
"""A node of a resident tree is unreachable for 2.95 s. Its interface is reset 0.7 s into the
outage."""

import json
import sys
import time
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    Cluster,
    get_time,
    read_file,
    run_case,
    run_command,
    sleep_until,
    wait_until,
)

ROUND_SECONDS = 0.2


def find_bug():
    cluster = Cluster(3, uses_arp=True)
    cluster.start_tree()
    launcher = cluster.start_job(
        rank_arguments=[100000, 500]
    )  # large values give every pair of nodes a neighbour entry
    run_command(
        "nft",
        "add set bridge faults ports { type ifname; flags timeout; };"
        "add chain bridge faults outage { type filter hook forward priority 0; };"
        "add rule bridge faults outage iifname @ports drop; add rule bridge faults outage "
        "oifname @ports drop",
    )
    for attempt in range(12):
        # The root logs these events at the start of a round. Times below count from the last
        # heartbeat before the outage.
        event = [
            e
            for e in map(json.loads, read_file("tree.log").splitlines())
            if e["type"] in ("tree_started", "node_recovered")
        ][-1]
        heartbeat_time = (
            get_time()
            + 2
            - (time.time() - datetime.fromisoformat(event["time"]).timestamp()) % ROUND_SECONDS
        )
        sleep_until(heartbeat_time + 0.15)
        run_command(
            "nft", "add element bridge faults ports { v2 timeout 2950ms }"
        )  # the kernel ends the outage
        sleep_until(heartbeat_time + 0.87)
        if not IS_CONTROL:  # this empties the neighbour table
            run_command(
                "ip", "-n", "h2", "-batch", "-", text="link set eth0 down\nlink set eth0 up\n"
            )
        print(f"outage {attempt}")
        if wait_until(cluster.get_dead_ranks, 4):
            break
    return cluster.stop_job(launcher, 60) != 0


run_case(find_bug)
