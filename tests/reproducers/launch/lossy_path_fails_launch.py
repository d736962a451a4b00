#!/usr/bin/env python3
# Known issue: see docs/known-issues.md.
"""The path between the launch host and one node loses 90% of its packets. The other nodes reach
both, but the launch fails."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case


def find_bug():
    cluster = Cluster(4)
    if not IS_CONTROL:
        # The agent's port stays reachable.
        condition = "tcp dport != 7100 tcp sport != 7100 numgen random mod 100 < 90"
        cluster.drop_packets([LOGIN], [3], condition=condition)
    arguments = ("run", *cluster.host_options, "--launch-timeout", 10, "true")
    status = cluster.start_banyan(LOGIN, "job", *arguments).wait(40)
    print(f"status {status}; expected 0", read_file("job.err"))
    return status != 0


run_case(find_bug)
