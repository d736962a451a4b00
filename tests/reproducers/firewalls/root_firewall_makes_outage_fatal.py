#!/usr/bin/env python3
"""A stateful firewall on the root's host rejects its new outgoing connections. During an outage
of 1 s the root dials again, takes its own refusals for crashes, and declares every node dead."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, run_case, run_command

NODE_COUNT = 6


def find_bug():
    cluster = Cluster(NODE_COUNT)
    launcher = cluster.start_job()
    time.sleep(1)
    if not IS_CONTROL:
        run_command(
            *("nsenter", f"--net=/run/netns/h{LOGIN}", "nft", "-f", "-"),
            text="add table ip faults\n"
            "add chain ip faults output { type filter hook output priority 0; }\n"
            "add rule ip faults output tcp flags & (syn | ack) == syn reject with tcp reset\n",
        )
    time.sleep(1)
    assert launcher.poll() is None, "the firewall alone ended the job"
    chain = cluster.isolate_hosts([LOGIN])
    time.sleep(1)
    cluster.restore_packets(chain)
    return cluster.stop_job(launcher, 30) != 0


run_case(find_bug)
