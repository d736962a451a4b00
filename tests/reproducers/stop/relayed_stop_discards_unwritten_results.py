#!/usr/bin/env python3
"""A `stop` that reaches the root only through a relay must save the results that the root cannot
write because of its RLIMIT_FSIZE. CONTROL=1 leaves that limit unchanged."""

import resource
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, SECOND_LOGIN, Cluster, read_file, run_case


def find_bug():
    cluster = Cluster(3)
    cluster.start_tree()

    def run_command(name, *arguments):
        return cluster.start_banyan(SECOND_LOGIN, name, name, "--tree", "tree", *arguments).wait(60)

    roots = cluster.find_processes("root")
    if not IS_CONTROL:
        for pid in roots:
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, 0))
    assert run_command("run", "--detach", "--output", "none", "-n", "1", "true") == 0
    job_id = read_file("run.out").strip()
    assert run_command("wait", job_id) == 0
    cluster.drop_packets([SECOND_LOGIN], set(roots.values()))
    statuses = run_command("stop"), run_command("wait", job_id)
    print(f"stop and wait: statuses {statuses}; expected (0, 0)")
    return statuses != (0, 0)


run_case(find_bug)
