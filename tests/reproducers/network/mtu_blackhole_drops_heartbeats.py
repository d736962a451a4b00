#!/usr/bin/env python3
"""The switch port of the root's host drops full-size packets. Every second daemon pauses for
2 s, which makes a heartbeat larger than one segment. Heartbeat links never use small segments, so
no heartbeat arrives any more, and the job ends. CONTROL=1 omits the filter."""

import signal
import sys
import time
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

HOST_COUNT = 20
NODES_PER_HOST = 10
NODE_COUNT = HOST_COUNT * NODES_PER_HOST


def find_daemons(cluster):
    """Returns {node index: pid}. With one rank per node, a rank's number is its node's index."""
    daemons = {}
    for pid in cluster.find_processes("rank"):
        rank = ("\0" + read_file(f"/proc/{pid}/environ")).split("\0BANYAN_RANK=")[1].split("\0")[0]
        daemons[int(rank)] = int(read_file(f"/proc/{pid}/stat").split()[3])
    return daemons


def find_bug():
    cluster = Cluster(HOST_COUNT)
    for host in cluster.hosts:  # The filter must see segments, not the packets of TCP offload.
        run_command("ip", "-n", f"h{host}", "link", "set", "eth0", "gso_max_segs", "1")
    if not IS_CONTROL:
        cluster.drop_packets(cluster.hosts, [LOGIN], condition="ip length > 1400")
    launcher = cluster.start_banyan(
        *(LOGIN, "job", "run", *cluster.host_options, "--nodes-per-host", NODES_PER_HOST),
        *("--ppn", 1, "--log", "tree.log", "./fence_loop", 8, 60000),
    )
    assert wait_until(lambda: len(cluster.read_events("ready")) == NODE_COUNT, 30)
    time.sleep(2)
    daemons = find_daemons(cluster)
    paused_pids = [daemons[node] for node in range(1, NODE_COUNT, 2)]
    send_signal(paused_pids, signal.SIGSTOP)
    time.sleep(2)
    send_signal(paused_pids, signal.SIGCONT)
    time.sleep(4)
    open("stop", "w").close()
    status = launcher.wait(90)
    print(f"launcher status {status}; expected 0", read_file("job.err")[:200])
    return status != 0


run_case(find_bug)
