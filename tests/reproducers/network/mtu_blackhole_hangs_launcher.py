#!/usr/bin/env python3
"""docs/fault-model.md, R8: the switch port of the host of `run --tree` drops full-size packets,
in both directions. The link to the root is never replaced by one with small
segments, and neither job ends."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    SECOND_LOGIN,
    Cluster,
    get_time,
    read_file,
    run_case,
    run_command,
    wait_until,
)

TIMEOUT_S = 40  # A stall is detected after 8 s, and an unreachable launcher is lost after 23 s.
CONDITION = "ip length > 1400"


def find_bug():
    cluster = Cluster(2)
    for host in cluster.hosts:  # Otherwise the filter sees several segments as one packet.
        run_command("ip", "-n", f"h{host}", "link", "set", "eth0", "gso_max_segs", "1")
    cluster.start_tree()
    options = ("run", "--tree", "tree", "-n", 1, "-x", "PADDING=" + "x" * 4096)
    script = "touch started; until [ -e gate ]; do sleep 0.05; done; seq 200000"
    launchers = {
        "output": cluster.start_banyan(SECOND_LOGIN, "output", *options, "sh", "-c", script)
    }
    assert wait_until(lambda: os.path.exists("started"), 20), read_file("output.err")
    if not IS_CONTROL:
        cluster.drop_packets(cluster.hosts, [SECOND_LOGIN], condition=CONDITION)
    start_time = get_time()
    open("gate", "w").close()
    launchers["submission"] = cluster.start_banyan(SECOND_LOGIN, "submission", *options, "true")
    wait_until(lambda: all(job.poll() is not None for job in launchers.values()), TIMEOUT_S)
    cluster.print_log()
    for name, launcher in launchers.items():
        print(
            f"{name}: status {launcher.poll()} after {get_time() - start_time:.0f} s, "
            f"{len(read_file(f'{name}.out'))} bytes, {read_file(f'{name}.err').strip()!r}"
        )
    return any(launcher.poll() is None for launcher in launchers.values())


run_case(find_bug)
