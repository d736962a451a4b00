#!/usr/bin/env python3
# Known issue: see docs/known-issues.md.
"""Every path loses 20% of its packets, and a launch with 1 MB of arguments reaches its timeout.
CONTROL=1 omits the arguments.

usage: lossy_network_times_out_large_launch.py [LOSS_PERCENT TIMEOUT_S]
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case, run_command, wait_until


def find_bug():
    loss_percent, timeout_s = map(int, sys.argv[1:] or ["20", "25"])
    cluster = Cluster(4)
    for host in cluster.hosts:  # The filter must see single segments.
        run_command("ip", "-n", f"h{host}", "link", "set", "eth0", "gso_max_segs", "1")
    condition = f"numgen random mod 100 < {loss_percent}"
    cluster.drop_packets(cluster.hosts, cluster.hosts, is_symmetric=False, condition=condition)
    options = (*cluster.host_options, "--launch-timeout", timeout_s, "--ppn", 1)
    arguments = [] if IS_CONTROL else ["x" * 100_000] * 10
    launcher = cluster.start_banyan(LOGIN, "job", "run", *options, "true", *arguments)
    wait_until(lambda: launcher.poll() is not None, timeout_s + 1)
    print(f"status within {timeout_s + 1} s: {launcher.poll()}; expected 0")
    print(read_file("job.err"))
    return launcher.poll() != 0


run_case(find_bug)
