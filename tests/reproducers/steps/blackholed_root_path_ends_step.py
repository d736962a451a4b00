#!/usr/bin/env python3
"""The path between the launch host and the node of a --reserve script is blackholed while a step
runs. The other nodes reach both ends. CONTROL=1 leaves the path intact.
RESIDENT=1 uses a resident tree."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "support"))
from cluster import IS_CONTROL, LOGIN, PREFIX, Cluster, read_file, run_case, wait_until


def find_bug():
    cluster = Cluster(4)
    placement = [*cluster.host_options, "--ppn", 1, "--log", "tree.log"]
    if os.environ.get("RESIDENT") == "1":
        cluster.start_tree("--ppn", 1)
        placement = ["--tree", "tree"]
    step = [f"{PREFIX}/bin/banyan", "run", "./fence_loop"]
    launcher = cluster.start_banyan(LOGIN, "job", "run", *placement, "--reserve", 4, *step)
    assert wait_until(lambda: len(cluster.read_events("ready")) == 4, 30), read_file("job.err")
    if not IS_CONTROL:
        cluster.drop_packets([0], [LOGIN])
    wait_until(lambda: launcher.poll() is not None, 1 if IS_CONTROL else 35)
    status = cluster.stop_job(launcher, 40)
    assert "node_dead" not in read_file("tree.log"), "a node has died"
    return status != 0


run_case(find_bug)
