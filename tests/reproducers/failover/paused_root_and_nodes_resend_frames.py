#!/usr/bin/env python3
# CPUs: 2
"""The root of a resident tree pauses for 3 s together with a quarter of the daemons, five times.
The report must count no resent message. CONTROL=1 pauses only the daemons."""

import json
import random
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, SECOND_LOGIN, Cluster, read_file, run_case, send_signal

NODE_COUNT = 64


def find_bug():
    cluster = Cluster(NODE_COUNT)
    cluster.start_tree()
    launcher = cluster.start_job("--report", "report.json", host=SECOND_LOGIN)
    generator = random.Random(1)
    for _ in range(5):
        pids = list(cluster.find_processes("daemon", generator.sample(cluster.nodes, 16)))
        pids += [] if IS_CONTROL else cluster.find_processes("root")
        send_signal(pids, signal.SIGSTOP)
        time.sleep(3)
        send_signal(pids, signal.SIGCONT)
        time.sleep(1)
    Path("stop").touch()
    assert launcher.wait(60) == 0, read_file("job.err")
    resent_count = json.loads(read_file("report.json"))["totals"]["resent_messages"]
    print(f"resent_messages is {resent_count}, expected 0")
    return resent_count != 0


run_case(find_bug)
