#!/usr/bin/env python3
"""A stateful firewall on one node rejects its new outgoing connections, and its links to the
root are reset. It takes the refusals for a crash of the root and of eight peers, and exits."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    LOGIN,
    Cluster,
    get_address,
    read_file,
    run_case,
    run_command,
)

NODE_COUNT = 12
FILTERED_NODE = 0


def find_bug():
    cluster = Cluster(NODE_COUNT)
    launcher = cluster.start_job("--on-failure", "continue")
    if not IS_CONTROL:
        run_command(
            *("nsenter", f"--net=/run/netns/h{FILTERED_NODE}", "nft", "-f", "-"),
            text="add table ip faults\n"
            "add chain ip faults output { type filter hook output priority 0; }\n"
            "add rule ip faults output tcp flags & (syn | ack) == syn reject with tcp reset\n",
        )
    run_command(
        *("nsenter", f"--net=/run/netns/h{FILTERED_NODE}"),
        *("ss", "-HKt", "dst", get_address(LOGIN)),
    )
    time.sleep(1)
    rank_count = len(cluster.find_processes("rank"))
    open("stop", "w").close()
    status = launcher.wait(20)
    print(f"{rank_count} of {NODE_COUNT} ranks survived; status {status}", read_file("job.err"))
    cluster.print_log(4)
    return status != 0


run_case(find_bug)
