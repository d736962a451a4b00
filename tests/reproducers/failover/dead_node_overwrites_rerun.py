#!/usr/bin/env python3
"""`banyan run` returns while the rank of a node that it has declared dead still runs, and
overwrites a rerun's result."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import (
    IS_CONTROL,
    LOGIN,
    Cluster,
    read_file,
    run_case,
    send_signal,
    wait_until,
)


def find_bug():
    cluster = Cluster(2)
    launcher = cluster.start_banyan(
        LOGIN,
        "job",
        "run",
        *cluster.host_options,
        "--on-failure",
        "abort",
        "sh",
        "-c",
        "while :; do echo first >result.$BANYAN_RANK; sleep 0.05; done",
    )
    assert wait_until(lambda: os.path.exists("result.1"), 30)
    time.sleep(1)
    send_signal(cluster.find_processes("daemon", [1])) if IS_CONTROL else cluster.isolate_hosts([1])
    assert launcher.wait(60) == 125
    return_time = time.time()
    assert (
        cluster.start_banyan(
            LOGIN, "rerun", "run", "-n", 2, "sh", "-c", "echo second >result.$BANYAN_RANK"
        ).wait()
        == 0
    )
    time.sleep(6)
    print(
        f"result.1 holds {read_file('result.1')!r}, expected 'second\\n'; "
        f"it was last written {os.stat('result.1').st_mtime - return_time:.2f} s after the first "
        f"run returned"
    )
    return read_file("result.1") != "second\n"


run_case(find_bug)
