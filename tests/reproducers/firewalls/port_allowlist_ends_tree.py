#!/usr/bin/env python3
"""Each node's firewall admits new connections only to the ports that listen after the
start. The root pauses for 1.5 s. Each successor recovers, but exits after 4 s for lack of a ping.
Once every machine has hosted one, no node starts a candidate, and the tree ends."""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, Cluster, read_file, run_case, send_signal

NODE_COUNT = 3


def block_unused_ports(cluster, node):
    sockets = subprocess.check_output(
        ["nsenter", f"--net=/run/netns/h{node}", "ss", "-Hltn"], text=True
    )
    ports = ",".join({line.split()[3].rsplit(":", 1)[1] for line in sockets.splitlines()})
    condition = f"tcp flags & (syn | ack) == syn tcp dport != {{{ports}}}"
    cluster.drop_packets(cluster.hosts, [node], is_symmetric=False, condition=condition)


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_tree()
    launcher = cluster.start_job()
    time.sleep(3)
    if not IS_CONTROL:
        for node in cluster.nodes:
            block_unused_ports(cluster, node)
    time.sleep(1)
    root_pids = cluster.find_processes("root")
    send_signal(root_pids, signal.SIGSTOP)
    time.sleep(1.5)
    send_signal(root_pids, signal.SIGCONT)
    time.sleep(25)
    open("stop", "w").close()
    status = launcher.wait(60)
    cluster.print_log(24)
    finished_count = len(cluster.read_events("finished"))
    print(f"{finished_count} of {NODE_COUNT} ranks finished; status {status}", read_file("job.err"))
    return finished_count < NODE_COUNT or status != 0


run_case(find_bug)
