#!/usr/bin/env python3
"""After many nodes have been replaced, the loss of the root with the 16 lowest live nodes stops
the tree for 4 s."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from private_cluster import (
    IS_CONTROL,
    SetupError,
    get_status,
    list_daemon_pids,
    run_banyan,
    run_test,
    send_signal,
    wait_until,
)

NODE_COUNT = 66


def replace_all_nodes():
    old_pids = sorted(list_daemon_pids() - {get_status("tree")["root_pid"]})
    run_banyan("nodes", "add", "--tree", "tree", "--local-nodes", NODE_COUNT, "--ppn", 1)
    for pids in (old_pids[: NODE_COUNT // 2], old_pids[NODE_COUNT // 2 :]):
        dead_nodes = get_status("tree")["dead_nodes"]
        send_signal(pids, signal.SIGKILL)
        wait_until(
            lambda old_nodes=dead_nodes: get_status("tree")["dead_nodes"] != old_nodes,
            "the deaths are declared",
        )
        time.sleep(0.5)


def test_failover():
    run_banyan("start", "--tree", "tree", "--local-nodes", 64, "--ppn", 1)
    for _ in range(0 if IS_CONTROL else 24):
        replace_all_nodes()
    time.sleep(2)
    output = run_banyan(
        "run",
        "--tree",
        "tree",
        "--ppn",
        1,
        "sh",
        "-c",
        "echo $BANYAN_NODE_INDEX $BANYAN_DAEMON_PID",
    )
    nodes = sorted(tuple(map(int, line.split())) for line in output.splitlines())
    if len(nodes) < 64:
        raise SetupError(f"only {len(nodes)} nodes are alive")
    lost_pids = [pid for _, pid in nodes[:16]] + [get_status("tree")["root_pid"]]
    crash_time = time.monotonic()
    send_signal(lost_pids, signal.SIGKILL)
    get_status("tree")
    delay_s = time.monotonic() - crash_time
    print(f"a new root answered {delay_s:.1f} s after the crash")
    return 1 if delay_s > 3.5 else 0


run_test(test_failover)
