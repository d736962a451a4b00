#!/usr/bin/env python3
"""A node's firewall starts to answer all packets with resets, and the root crashes just after it
has declared that node dead. The node's rank must not write after `run` has returned. CONTROL=1
keeps the root."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case, send_signal, wait_until

RANK_SCRIPT = "while :; do echo first >result.$BANYAN_RANK; sleep 0.05; done"
REJECTING_NODE = 3


def find_bug():
    cluster = Cluster(4)
    cluster.start_tree()
    options = ["--tree", "tree", "-n", 4, "--ppn", 1, "--on-failure", "abort"]
    launcher = cluster.start_banyan(LOGIN, "job", "run", *options, "sh", "-c", RANK_SCRIPT)
    assert wait_until(lambda: all(os.path.exists(f"result.{node}") for node in cluster.nodes), 30)
    time.sleep(1)
    roots = cluster.find_processes("root")
    # The root is last, so that the node renews its lease until then.
    for source in (0, 1, 2, LOGIN):
        cluster.reject_packets(source, REJECTING_NODE)
    assert wait_until(lambda: "node_dead" in read_file("tree.log"), 15)
    assert "its port refuses connections" in read_file("tree.log")
    if not IS_CONTROL:
        send_signal(roots)
    assert launcher.wait(30) == 125, read_file("job.err")
    return_time = time.time()
    assert IS_CONTROL or "root_recovered" in read_file("tree.log")
    assert wait_until(lambda: not cluster.find_processes("watchdog", [REJECTING_NODE]), 15)
    write_delay = os.stat(f"result.{REJECTING_NODE}").st_mtime - return_time
    print(f"the rank last wrote {write_delay:.2f} s after run returned; expected at most 0")
    return write_delay > 0


run_case(find_bug)
