#!/usr/bin/env python3
"""A stateful firewall drops the new outgoing connections of one node, and its links to the
root are reset while the ranks compute. Its rank is killed, and no survivor ever learns of that."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    LOGIN,
    Cluster,
    get_address,
    run_case,
    run_command,
    send_signal,
    wait_until,
)

NODE_COUNT = 6
FILTERED_NODE = 3
TIMEOUT_S = 12


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_job(rank_arguments=[8, 600000])
    time.sleep(1.5)
    if not IS_CONTROL:
        cluster.drop_packets(
            [FILTERED_NODE],
            cluster.hosts,
            is_symmetric=False,
            condition="tcp flags & (syn | ack) == syn",
        )
    run_command(
        *("nsenter", f"--net=/run/netns/h{FILTERED_NODE}"),
        *("ss", "-HKt", "dst", get_address(LOGIN)),
    )
    time.sleep(1)
    send_signal(cluster.find_processes("rank", [FILTERED_NODE]))
    wait_until(lambda: len(cluster.read_events("dead")) >= NODE_COUNT - 1, TIMEOUT_S)
    informed_count = len(cluster.read_events("dead"))
    cluster.print_log(4)
    print(f"after {TIMEOUT_S} s, {informed_count} of {NODE_COUNT - 1} survivors know of the death")
    return informed_count < NODE_COUNT - 1


run_case(find_bug)
