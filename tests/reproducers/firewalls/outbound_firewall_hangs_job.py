#!/usr/bin/env python3
"""A stateful firewall drops the new outgoing connections of one node of a resident tree. A job
that only prints one line per rank never ends."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case, wait_until

NODE_COUNT = 6
FILTERED_NODE = 3
TIMEOUT_S = 15


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_tree("--ppn", 1)
    time.sleep(1)
    if not IS_CONTROL:
        cluster.drop_packets(
            [FILTERED_NODE],
            cluster.hosts,
            is_symmetric=False,
            condition="tcp flags & (syn | ack) == syn",
        )
    launcher = cluster.start_banyan(
        LOGIN, "job", "run", "--tree", "tree", "-n", NODE_COUNT, "echo", "line"
    )
    has_ended = wait_until(lambda: launcher.poll() is not None, TIMEOUT_S)
    line_count = len(read_file("job.out").splitlines())
    print(f"launcher status {launcher.poll()}, with {line_count} of {NODE_COUNT} lines")
    return not has_ended or launcher.returncode != 0 or line_count != NODE_COUNT


run_case(find_bug)
