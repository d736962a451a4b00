#!/usr/bin/env python3
"""A firewall rejects the new connections of a command's host. `stop` must not take that for the end
of the tree, which keeps running. TREE_FILE=copy gives it a copy of the tree file."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    SECOND_LOGIN,
    Cluster,
    read_file,
    run_case,
    run_command,
    send_signal,
    wait_until,
)


def find_bug():
    cluster = Cluster(3)
    cluster.start_tree()
    for path in (Path("copy"), Path("backup")):
        path.touch(0o600)
        path.write_text(read_file("tree"))
    if not IS_CONTROL:
        run_command(
            *("nsenter", f"--net=/run/netns/h{SECOND_LOGIN}", "nft", "-f", "-"),
            text="add table ip faults\n"
            "add chain ip faults output { type filter hook output priority 0; }\n"
            "add rule ip faults output tcp flags & (syn | ack) == syn reject with tcp reset\n",
        )
    if is_stop_wrong(cluster):
        return True
    if IS_CONTROL:
        return False
    send_signal(cluster.find_processes("root"))
    assert wait_until(lambda: "root_recovered" in read_file("tree.log"), 30), "no new root"
    return is_stop_wrong(cluster)


def is_stop_wrong(cluster):
    path = os.environ.get("TREE_FILE", "tree")
    status = cluster.start_banyan(SECOND_LOGIN, "stop", "stop", "--tree", path).wait(60)
    is_running = cluster.start_banyan(0, "status", "status", "--tree", "backup").wait(60) == 0
    print(f"stop returned {status}; the tree is running: {is_running}", read_file("stop.err"))
    return is_running and (status == 0 or not os.path.exists(path))


run_case(find_bug)
