#!/usr/bin/env python3
# CPUs: 4
"""The inner daemons of an idle resident tree of local nodes pause once for 2.5 s. Dozens of
candidates start, and nodes die."""

import itertools
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    LOGIN,
    Cluster,
    get_time,
    read_file,
    run_case,
    send_signal,
    sleep_until,
)

NODE_COUNT, RADIX, CPU_COUNT = 400, 8, 4


def list_inner_nodes(first, end):
    bounds = sorted({first + index * (end - first) // RADIX for index in range(RADIX + 1)})
    return [
        node
        for head, group_end in itertools.pairwise(bounds)
        if group_end > head + 1
        for node in [head, *list_inner_nodes(head + 1, group_end)]
    ]


def find_bug():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CPU_COUNT])
    cluster = Cluster(0)
    assert (
        cluster.start_banyan(
            LOGIN, "start", "start", "--tree", "tree", "--local-nodes", NODE_COUNT
        ).wait()
        == 0
    )
    assert (
        cluster.start_banyan(
            LOGIN,
            "job",
            "run",
            "--tree",
            "tree",
            "-n",
            NODE_COUNT,
            "--ppn",
            1,
            "sh",
            "-c",
            "echo $BANYAN_RANK $BANYAN_DAEMON_PID",
        ).wait()
        == 0
    )
    daemons = dict(map(int, line.split()) for line in read_file("job.out").splitlines())
    inner_nodes = list_inner_nodes(0, NODE_COUNT)
    # The control pauses as many leaves.
    paused_nodes = (
        [node for node in range(NODE_COUNT) if node not in inner_nodes][::4][: len(inner_nodes)]
        if IS_CONTROL
        else inner_nodes
    )

    def count_connections():
        return int(
            subprocess.check_output(
                ["nsenter", f"--net=/run/netns/h{LOGIN}", "grep", "^Tcp: 1", "/proc/self/net/snmp"]
            ).split()[5]
        )

    time.sleep(3)
    connection_count = count_connections()
    os.nice(-20)  # so that the pause ends on time
    start_time = get_time()
    send_signal([daemons[node] for node in paused_nodes], signal.SIGSTOP)
    sleep_until(start_time + 2.5)
    send_signal([daemons[node] for node in paused_nodes], signal.SIGCONT)
    duration = get_time() - start_time
    time.sleep(15)
    events = list(map(json.loads, read_file("tree.log").splitlines()))
    candidate_count = len(
        {
            event["source"]
            for event in events
            if "candidate" in event["message"] or event["type"].startswith("root_")
        }
    )
    lost_nodes = {node for node, pid in daemons.items() if not read_file(f"/proc/{pid}/cmdline")}
    print(
        f"{len(paused_nodes)} daemons paused for at most {duration:.2f} s: "
        f"{count_connections() - connection_count} connections, at least "
        f"{candidate_count} candidates; {len(lost_nodes)} of {NODE_COUNT} nodes are lost, "
        f"{len(lost_nodes - set(paused_nodes))} of them never paused"
    )
    assert duration <= 3 or not lost_nodes, "the pause exceeded 3 s"
    return bool(lost_nodes)


run_case(find_bug)
