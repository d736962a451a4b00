#!/usr/bin/env python3
"""64 nodes write output through a 10 Mbit/s switch port with a 20 KB queue, and no node fails. The
daemons resend it through relays over the same port, so the root receives over 1.5 times its size.
CONTROL=1 omits the rate limit. Needs tc with tbf."""

import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, get_time, read_file, run_case, run_command

NODE_COUNT = 64


def find_bug():
    cluster = Cluster(NODE_COUNT)
    for host in cluster.hosts:
        run_command("ip", "-n", f"h{host}", "link", "set", "eth0", "gso_max_segs", "1")
    if not IS_CONTROL:
        run_command(*f"tc qdisc add dev v{LOGIN} root tbf rate 10mbit burst 16k limit 20k".split())
    options = [*cluster.host_options, "--ppn", 1, "--report", "report"]
    start_time = get_time()
    launcher = cluster.start_banyan(LOGIN, "job", "run", *options, "seq", 30000)
    assert launcher.wait(120) == 0, read_file("job.err")
    report = json.loads(read_file("report"))
    output_bytes = os.path.getsize("job.out")
    received_bytes = report["root"]["bytes_received"]
    print(
        f"{output_bytes} bytes of output took {get_time() - start_time:.1f} s; the root received "
        f"{received_bytes} bytes; totals: {report['totals']}"
    )
    return received_bytes > 1.5 * output_bytes


run_case(find_bug)
