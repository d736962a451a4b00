#!/usr/bin/env python3
"""One host's port drops full-size packets from before the launch. The node table is larger than
that, and its link is never replaced, so the host is declared dead and the spares are not used."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case, run_command

NODE_COUNT = 40
FAULTY_NODE = 0


def find_bug():
    cluster = Cluster(NODE_COUNT)
    for host in cluster.hosts:  # The filter must see single segments.
        run_command("ip", "-n", f"h{host}", "link", "set", "eth0", "gso_max_segs", "1")
    if not IS_CONTROL:
        cluster.drop_packets([FAULTY_NODE], cluster.hosts, condition="ip length > 1400")
    status = cluster.start_banyan(
        *(LOGIN, "job", "run", "--log", "tree.log", *cluster.host_options),
        *("--spare-nodes", 2, "--ppn", 1, "true"),
    ).wait(25)
    print(f"status {status}", read_file("job.err"))
    cluster.print_log(6)
    return status != 0


run_case(find_bug)
