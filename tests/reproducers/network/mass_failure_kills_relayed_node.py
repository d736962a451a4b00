#!/usr/bin/env python3
# CPUs: 2
"""One host of 40 reaches only one other host. At the same time 150 of the 320 daemons freeze,
on neither of those hosts. Only they may die. CONTROL=1 lets the root find the relay first."""

import json
import random
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case, send_signal, wait_until

HOST_COUNT, NODES_PER_HOST = 40, 8
ISOLATED_HOST, RELAY_HOST = 39, 22
FROZEN_NODE_COUNT = 150
RELAY_SEARCH_TIME_S = 8 if IS_CONTROL else 0


def count_dead_nodes():
    events = map(json.loads, read_file("tree.log").splitlines())
    texts = [event["nodes"] for event in events if event["type"] == "node_dead"]
    bounds = [text.split("-") for nodes in texts for text in nodes.split(",")]
    return sum(int(bound[-1]) - int(bound[0]) + 1 for bound in bounds)


def find_bug():
    cluster = Cluster(HOST_COUNT)
    options = ("--nodes-per-host", NODES_PER_HOST, "--ppn", 1, "--on-failure", "continue")
    program = ("--log", "tree.log", "sh", "-c", "echo; exec sleep 600")
    cluster.start_banyan(LOGIN, "job", "run", *cluster.host_options, *options, *program)
    assert wait_until(lambda: len(read_file("job.out")) == HOST_COUNT * NODES_PER_HOST, 60)
    other_hosts = cluster.get_others([ISOLATED_HOST, RELAY_HOST])
    daemon_pids = sorted(cluster.find_processes("daemon", other_hosts))
    cluster.drop_packets([ISOLATED_HOST], other_hosts)
    time.sleep(RELAY_SEARCH_TIME_S)
    assert count_dead_nodes() == 0, "the root has found no relay"
    send_signal(random.Random(1).sample(daemon_pids, FROZEN_NODE_COUNT), signal.SIGSTOP)
    time.sleep(12)
    print(f"{count_dead_nodes()} nodes are dead, expected {FROZEN_NODE_COUNT}")
    return count_dead_nodes() != FROZEN_NODE_COUNT


run_case(find_bug)
