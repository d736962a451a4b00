#!/usr/bin/env python3
"""A relayed `stop` ends the tree, but does not return within 12 s if a node that
was declared dead earlier is still silent. CONTROL=1 keeps the direct path to the root."""

import glob
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    LOGIN,
    SECOND_LOGIN,
    Cluster,
    read_file,
    run_case,
    wait_until,
)


def find_bug():
    cluster = Cluster(7)
    cluster.start_tree()
    cluster.isolate_hosts([5])
    assert wait_until(lambda: "node_dead" in read_file("tree.log"), 15), "node 5 is not dead"
    if not IS_CONTROL:
        cluster.drop_packets([SECOND_LOGIN], [LOGIN])
    command = cluster.start_banyan(SECOND_LOGIN, "stop", "stop", "--tree", "tree")
    wait_until(lambda: command.poll() is not None, 12)
    cluster.print_log(2)
    print(f"stop: status {command.poll()} {read_file('stop.err')!r}; files: {glob.glob('tree*')}")
    return command.poll() != 0


run_case(find_bug)
