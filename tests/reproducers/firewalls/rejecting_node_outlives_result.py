#!/usr/bin/env python3
"""A node's firewall starts to answer all packets with resets, so the node counts as crashed. Its
rank must not write after `run` has returned. CONTROL=1 kills the daemon instead."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case, send_signal, wait_until

RANK_SCRIPT = "while :; do echo first >result.$BANYAN_RANK; sleep 0.05; done"


def find_bug():
    cluster = Cluster(2)
    launcher = cluster.start_banyan(
        LOGIN, "job", "run", *cluster.host_options, "--on-failure", "abort", "sh", "-c", RANK_SCRIPT
    )
    assert wait_until(lambda: os.path.exists("result.0") and os.path.exists("result.1"), 30)
    time.sleep(1)
    if IS_CONTROL:
        send_signal(cluster.find_processes("daemon", [1]))
    else:
        for source in (0, LOGIN):
            cluster.reject_packets(source, 1)
    assert launcher.wait(30) == 125, read_file("job.err")
    return_time = time.time()
    assert wait_until(lambda: not cluster.find_processes("watchdog", [1]), 15)
    write_delay = os.stat("result.1").st_mtime - return_time
    print(f"rank 1 last wrote {write_delay:.2f} s after run returned; expected at most 0")
    return write_delay > 0


run_case(find_bug)
