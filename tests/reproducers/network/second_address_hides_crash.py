#!/usr/bin/env python3
"""Each host has a second address that its peers cannot reach, as a container bridge
has. Crashes count as silence."""

import os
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
    run_command,
    send_signal,
    wait_until,
)


def measure_delay(pids, condition):
    start_time = get_time()
    send_signal(pids)
    wait_until(condition, 15)
    return round(get_time() - start_time, 2)


def find_bug():
    cluster = Cluster(24)
    for host in [] if IS_CONTROL else cluster.hosts:
        run_command(
            "ip",
            "-n",
            f"h{host}",
            "-batch",
            "-",
            text="link add name cni0 type veth peer name cni1\n"
            f"addr add 10.244.{host}.1/24 dev cni0\nlink set cni0 up\nlink set cni1 up\n",
        )
    time.sleep(2)
    launcher = cluster.start_job()
    report_delays = {}
    for node in (1, 3, 5, 7):
        time.sleep(1)
        report_delays[node] = measure_delay(
            cluster.find_processes("daemon", [node]),
            lambda node=node: node in cluster.get_dead_ranks(),
        )
    time.sleep(1)
    exit_delay = measure_delay(
        cluster.find_processes("root"), lambda: not cluster.find_processes("rank")
    )
    launcher.wait(30)

    cluster.start_tree()
    send_signal([*cluster.find_processes("daemon"), *cluster.find_processes("root")])
    time.sleep(1)
    status = cluster.start_banyan(LOGIN, "stop", "stop", "--tree", "tree").wait(60)
    print(
        f"seconds from a daemon's crash to its report, by node: {report_delays}; expected at most 1"
    )
    print(f"seconds from the root's crash to the last rank's exit: {exit_delay}; expected at once")
    print(
        f"banyan stop of a dead tree: status {status}, tree file exists: "
        f"{os.path.exists('tree')}, {read_file('stop.err').strip()!r}"
    )
    return max(report_delays.values()) > 2 or exit_delay > 3 or os.path.exists("tree")


run_case(find_bug)
