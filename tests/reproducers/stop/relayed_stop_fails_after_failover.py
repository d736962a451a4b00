#!/usr/bin/env python3
"""After a failover, a `stop` without a path to the new root ends the tree through a
relay, then waits 30 s and exits with 125. CONTROL=1 keeps the direct path to the root."""

import glob
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    SECOND_LOGIN,
    Cluster,
    read_file,
    run_case,
    send_signal,
    wait_until,
)


def find_bug():
    cluster = Cluster(5)
    cluster.start_tree()
    send_signal(cluster.find_processes("root"))
    assert wait_until(lambda: "root_recovered" in read_file("tree.log"), 30), "no new root"
    if not IS_CONTROL:
        cluster.drop_packets([SECOND_LOGIN], set(cluster.find_processes("root").values()))
    status = cluster.start_banyan(SECOND_LOGIN, "stop", "stop", "--tree", "tree").wait(60)
    print(f"stop: status {status} {read_file('stop.err')!r}; files: {glob.glob('tree*')}")
    print("remaining daemons:", len(cluster.find_processes("daemon")))
    return status != 0


run_case(find_bug)
