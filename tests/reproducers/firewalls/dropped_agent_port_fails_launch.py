#!/usr/bin/env python3
"""A firewall admits the agents' port only from the launch host, and drops the compute nodes'
connections to it. The root must start those hosts, as with ssh. With CONTROL=1 the firewall rejects
them instead."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "support"))
from cluster import IS_CONTROL, LOGIN, Cluster, get_address, read_file, run_case, run_command


def find_bug():
    cluster = Cluster(13)  # above 8 hosts, compute nodes start others
    verdict = "reject with tcp reset" if IS_CONTROL else "drop"
    rules = f"""table ip firewall {{ chain input {{ type filter hook input priority 0;
        tcp dport 7100 ip saddr != {get_address(LOGIN)} {verdict}; }}; }}"""
    for node in cluster.nodes:
        run_command("nsenter", f"--net=/run/netns/h{node}", "nft", "-f", "-", text=rules)
    options = [*cluster.host_options, "--ppn", 1, *sys.argv[1:]]
    status = cluster.start_banyan(LOGIN, "job", "run", *options, "true").wait(60)
    print(f"{read_file('job.err')}status {status} (expected 0)")
    return status != 0


run_case(find_bug)
