#!/usr/bin/env python3
"""The result of a job must not wait for the lease of a crashed node on another machine: if its
daemon is killed while paused, if its watchdog is killed, or if the root crashes with it."""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import LOGIN, Cluster, get_time, read_file, run_case, send_signal, wait_until

NODE_COUNT = 7
MAX_RESULT_DELAY_S = 3  # a silent node's lease takes 4.1 s, and a refusing node's 8.5 s


def measure_result_delay(cluster, node, list_targets):
    """Runs a job on nodes 0 to `node`, and kills processes of the last."""
    script = f"touch started.{node}.$BANYAN_RANK; exec sleep 60"
    launcher = cluster.start_banyan(
        *(LOGIN, "job", "run", "--tree", "tree", "-n", node + 1, "--on-failure", "abort"),
        *("sh", "-c", script),
    )
    assert wait_until(
        lambda: all(os.path.exists(f"started.{node}.{rank}") for rank in range(node + 1)), 30
    ), read_file("job.err")
    send_signal(list_targets(cluster, node))
    kill_time = get_time()
    assert launcher.wait(30) == 125, read_file("job.err")
    delay_s = get_time() - kill_time
    print(f"{list_targets.__name__}: {delay_s:.2f} s;", read_file("job.err"), end="")
    return delay_s


def list_daemon(cluster, node):
    return cluster.find_processes("daemon", [node])


def pause_daemon(cluster, node):
    send_signal(list_daemon(cluster, node), signal.SIGSTOP)
    time.sleep(0.3)  # An unread heartbeat makes the kernel reset the link, as a firewall does.
    return list_daemon(cluster, node)


def list_watchdog(cluster, node):
    return cluster.find_processes("watchdog", [node])


def list_root_and_daemon(cluster, node):
    return [*cluster.find_processes("root"), *list_daemon(cluster, node)]


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_tree("--ppn", 1, "--radix", 2)
    delays_s = [
        measure_result_delay(cluster, NODE_COUNT - 1 - index, list_targets)
        for index, list_targets in enumerate(
            (pause_daemon, list_watchdog, list_root_and_daemon, list_daemon)
        )
    ]
    return max(delays_s) > MAX_RESULT_DELAY_S


run_case(find_bug)
