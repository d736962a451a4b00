#!/usr/bin/env python3
"""32 children of the root fence twice a second, over a root's uplink of 1.2 Mbit/s that loses no
packet. Then one rank is killed. No node may die. CONTROL=1 kills no rank."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    LOGIN,
    Cluster,
    read_file,
    run_case,
    run_command,
    send_signal,
    wait_until,
)

NODE_COUNT = 32
FENCE_COUNT = 7  # their announcements stay below the 16 KiB at which the root asks for receipts


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_job("--on-failure", "continue", "--radix", NODE_COUNT, rank_arguments=(8, 500))
    shaping = "tc qdisc add dev eth0 root tbf rate 1200kbit burst 8k latency 200ms"
    run_command("ip", "netns", "exec", f"h{LOGIN}", *shaping.split())
    victims = [] if IS_CONTROL else cluster.find_processes("rank", [NODE_COUNT - 1])
    assert wait_until(
        lambda: len(cluster.read_events("fence_success")) >= FENCE_COUNT * NODE_COUNT, 20
    )
    assert "node_suspected" not in read_file("tree.log")
    send_signal(victims)
    has_lost_node = wait_until(lambda: "node_dead" in read_file("tree.log"), 25, 0.2)
    cluster.print_log(4)
    return has_lost_node


run_case(find_bug)
