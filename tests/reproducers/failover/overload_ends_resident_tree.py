#!/usr/bin/env python3
# CPUs: 4
"""Without any fault, the first job on a resident tree of 400 local nodes on 2 CPUs starts
elections, and the tree ends."""

import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, restrict_cpus, run_case, wait_until

NODE_COUNT, CPU_COUNT = map(int, os.getenv("OVERLOAD", "400 2").split())


def find_bug():
    restrict_cpus(CPU_COUNT)
    cluster = Cluster(0)
    for attempt in range(4):
        if not IS_CONTROL:  # the control is the same job as a cold launch
            assert (
                cluster.start_banyan(
                    LOGIN, "start", "start", "--tree", "tree", "--local-nodes", NODE_COUNT
                ).wait()
                == 0
            )
        placement = ["--local-nodes", NODE_COUNT] if IS_CONTROL else ["--tree", "tree"]
        status = cluster.start_banyan(
            LOGIN, "job", "run", *placement, "-n", NODE_COUNT, "--ppn", 1, "sh", "-c", "sleep 1"
        ).wait()
        events = list(map(json.loads, read_file("tree.log").splitlines()))
        candidate_count = len(
            {
                event["source"]
                for event in events
                if "candidate" in event["message"] or event["type"].startswith("root_")
            }
        )
        print(
            f"attempt {attempt}: status {status}, {read_file('job.err').strip()[:200]!r}; "
            f"{candidate_count} roots or candidates have "
            f"logged an event; {len(cluster.find_processes('daemon'))} daemons are running"
        )
        if status != 0:
            return True
        if not IS_CONTROL:
            cluster.start_banyan(LOGIN, "stop", "stop", "--tree", "tree").wait()
            wait_until(lambda: not cluster.find_processes("daemon"), 20, 0.5)
    return False


run_case(find_bug)
