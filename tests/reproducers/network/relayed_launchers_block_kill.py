#!/usr/bin/env python3
"""`kill` must reach the root from a host without a direct path, although that host's
launchers use every relay that they can get. CONTROL=1 starts fewer of them."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    LOGIN,
    SECOND_LOGIN,
    Cluster,
    read_file,
    run_case,
    wait_until,
)

NODE_COUNT = 2
RELAYS_PER_NODE = 16


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_tree()
    cluster.drop_packets([SECOND_LOGIN], [LOGIN])
    relay_count = 1 if IS_CONTROL else NODE_COUNT * RELAYS_PER_NODE
    names = [f"run{index}" for index in range(relay_count + 10)]
    for name in names:
        program = ["sh", "-c", "echo $BANYAN_JOB_ID; exec sleep 100"]
        cluster.start_banyan(SECOND_LOGIN, name, "run", "--tree", "tree", "-n", 1, *program)

    def read_job_ids():
        return [job_id for name in names for job_id in read_file(f"{name}.out").split()]

    assert wait_until(lambda: len(read_job_ids()) >= relay_count, 30), "the jobs did not start"
    command = cluster.start_banyan(
        SECOND_LOGIN, "kill", "kill", "--tree", "tree", read_job_ids()[0]
    )
    wait_until(lambda: command.poll() is not None, 15)
    print(f"kill: status {command.poll()} {read_file('kill.err')!r}")
    return command.poll() != 0


run_case(find_bug)
