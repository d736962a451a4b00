#!/usr/bin/env python3
"""A stateful firewall on the root's host rejects its new outgoing connections. Every node must
survive an outage of 3 s. CONTROL=1 omits the firewall."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    LOGIN,
    Cluster,
    get_address,
    run_case,
    run_command,
    wait_until,
)

NODE_COUNT = 6
IN_ROOT_NAMESPACE = ("nsenter", f"--net=/run/netns/h{LOGIN}")


def find_bug():
    cluster = Cluster(NODE_COUNT)
    # With this timeout, as under load, TCP retransmits about 2.5 s and 5 s after a loss. With the
    # minimum of 200 ms it does so just after the outage's end.
    for node in cluster.nodes:
        run_command(
            *IN_ROOT_NAMESPACE,
            *("ip", "route", "add", get_address(node), "dev", "eth0", "rto_min", "310ms"),
        )
    rank_script = "touch started.$BANYAN_RANK; until [ -e stop ]; do sleep 0.1; done; echo done"
    launcher = cluster.start_banyan(
        *(LOGIN, "job", "run", *cluster.host_options, "--log", "tree.log", "--radix", 2),
        *("sh", "-c", rank_script),
    )
    assert wait_until(lambda: len(list(Path().glob("started.*"))) == NODE_COUNT, 30)
    time.sleep(1)
    if not IS_CONTROL:
        run_command(
            *(*IN_ROOT_NAMESPACE, "nft", "-f", "-"),
            text="add table ip faults\n"
            "add chain ip faults output { type filter hook output priority 0; }\n"
            "add rule ip faults output tcp flags & (syn | ack) == syn reject with tcp reset\n",
        )
    chain = cluster.isolate_hosts([LOGIN])
    time.sleep(2.95)
    cluster.restore_packets(chain)
    time.sleep(2)  # until the failure timeout has passed
    return cluster.stop_job(launcher, 30) != 0


run_case(find_bug)
