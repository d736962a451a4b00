#!/usr/bin/env python3
"""One host's port silently drops packets of over 1,100 bytes. The launch must succeed.
CONTROL=1 drops only packets of over 1,260 bytes."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case, run_command, wait_until


def find_bug():
    cluster = Cluster(4)
    for host in cluster.hosts:  # The filter must see single segments.
        run_command("ip", "-n", f"h{host}", "link", "set", "eth0", "gso_max_segs", "1")
    max_packet_size = 1260 if IS_CONTROL else 1100
    cluster.drop_packets([0], cluster.hosts, condition=f"ip length > {max_packet_size}")
    arguments = ("run", *cluster.host_options, "--launch-timeout", 10, "--ppn", 1)
    launcher = cluster.start_banyan(LOGIN, "job", *arguments, "true", "x" * 4096)
    wait_until(lambda: launcher.poll() is not None, 12)
    print(f"status within 12 s: {launcher.poll()}; expected 0", read_file("job.err"))
    return launcher.poll() != 0


run_case(find_bug)
