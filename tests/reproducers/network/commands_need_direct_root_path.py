#!/usr/bin/env python3
"""A second login host reaches the nodes but not the root. Its job must run, survive the
loss of the node that relays it with all its output, and its `stop` must succeed."""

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
    send_signal,
    wait_until,
)

LINE_COUNT = 500_000
SCRIPT = f"echo ready; until [ -e gate ]; do sleep 0.1; done; seq {LINE_COUNT}"


def find_connected_hosts(pid):
    rows = map(str.split, read_file(f"/proc/{pid}/net/tcp").splitlines()[1:])
    return [int(row[2][:2], 16) - 1 for row in rows if row[3] == "01"]


def find_bug():
    cluster = Cluster(5)
    cluster.start_tree()
    node_chain = cluster.drop_packets([SECOND_LOGIN], [0])
    if not IS_CONTROL:
        cluster.drop_packets([SECOND_LOGIN], [LOGIN])
    arguments = ("run", "--tree", "tree", "-n", 1, "sh", "-c", SCRIPT)
    launcher = cluster.start_banyan(SECOND_LOGIN, "job", *arguments)
    if not wait_until(lambda: read_file("job.out") == "ready\n", 15):
        print("the job has not started")
        return True
    send_signal(cluster.find_processes("daemon", find_connected_hosts(launcher.pid)))
    open("gate", "w").close()
    job_status = launcher.wait(60)
    cluster.restore_packets(node_chain)
    stop_status = cluster.start_banyan(SECOND_LOGIN, "stop", "stop", "--tree", "tree").wait(60)
    print(f"run: {job_status} {read_file('job.err')}; stop: {stop_status} {read_file('stop.err')}")
    expected_lines = ["ready", *map(str, range(1, LINE_COUNT + 1))]
    return (job_status, stop_status, read_file("job.out").split()) != (0, 0, expected_lines)


run_case(find_bug)
