#!/usr/bin/env python3
"""The hosts have a second network, on which a firewall has always rejected TCP. The route
to node 7 on the first network is withdrawn for 1.5 s. Node 7 is declared dead: "its port refuses
connections". In the control, the firewall drops the packets instead."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    Cluster,
    get_address,
    run_case,
    run_command,
)

NODE_COUNT = 12
UNREACHABLE_NODE = 7
OUTAGE_S = 1.5


def add_second_network(cluster):
    commands = "link add name br1 type bridge\nlink set br1 up\n"
    for host in cluster.hosts:
        commands += f"link add name w{host} type veth peer name eth1 netns h{host}\n"
        commands += f"link set w{host} master br1 up\n"
    run_command("ip", "-batch", "-", text=commands)
    for host in cluster.hosts:
        commands = f"addr add 10.98.0.{host + 1}/24 dev eth1\nlink set eth1 addrgenmode none\n"
        run_command("ip", "-n", f"h{host}", "-batch", "-", text=commands + "link set eth1 up\n")
        run_command(
            *("nsenter", f"--net=/run/netns/h{host}", "nft", "-f", "-"),
            text="add table ip firewall\n"
            "add chain ip firewall input { type filter hook input priority 0; }\n"
            "add rule ip firewall input iifname eth1 tcp flags & (syn | ack) == syn "
            f"{'drop' if IS_CONTROL else 'reject with tcp reset'}\n",
        )


def change_routes(cluster, action):
    """Connections fail with EHOSTUNREACH, as after a router's ICMP message."""
    address = get_address(UNREACHABLE_NODE)
    for host in cluster.get_others([UNREACHABLE_NODE]):
        run_command("ip", "-n", f"h{host}", "route", action, "unreachable", address)


def find_bug():
    cluster = Cluster(NODE_COUNT, uses_arp=True)
    add_second_network(cluster)
    launcher = cluster.start_job()
    time.sleep(1)
    change_routes(cluster, "add")
    time.sleep(OUTAGE_S)
    change_routes(cluster, "del")
    time.sleep(4)
    return cluster.stop_job(launcher, 30) != 0


run_case(find_bug)
