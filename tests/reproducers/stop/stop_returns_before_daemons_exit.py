#!/usr/bin/env python3
"""A node loses its packets during `stop`, which must not return while that node's daemon runs.
CONTROL=1 drops no packets."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, read_file, run_case, wait_until

# A daemon confirms the stop just before its exit. One that misses the stop runs for about 7 s more.
EXIT_TIMEOUT_S = 3


def find_bug():
    cluster = Cluster(5)
    cluster.start_tree()
    if "KEEPS_FIRST_LEASE" not in os.environ:
        job = cluster.start_banyan(
            LOGIN, "job", "run", "--tree", "tree", "-n", 5, "--ppn", 1, "true"
        )
        assert job.wait(60) == 0, read_file("job.err")
    if not IS_CONTROL:
        cluster.isolate_hosts([4])
    status = cluster.start_banyan(LOGIN, "stop", "stop", "--tree", "tree").wait(60)
    have_exited = wait_until(lambda: not cluster.find_processes("daemon"), EXIT_TIMEOUT_S)
    print(f"stop: status {status} {read_file('stop.err')!r}; daemons have exited: {have_exited}")
    return status != 0 or not have_exited


run_case(find_bug)
