#!/usr/bin/env python3
"""A daemon pauses for 2 s, and its host is then cut off. `run` must not return while that node's
rank still exists and holds its file lock. CONTROL=1 omits the pause."""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, Cluster, get_time, run_case, send_signal, wait_until


def is_lock_free():
    return subprocess.call(["flock", "--nonblock", "lock1", "true"]) == 0


def find_bug():
    cluster = Cluster(3)
    cluster.start_tree()
    script = "exec flock lock$BANYAN_RANK sh -c 'touch started$BANYAN_RANK; exec sleep 100'"
    launcher = cluster.start_banyan(
        LOGIN, "job", "run", "--tree", "tree", "-n", 3, "--ppn", 1, "sh", "-c", script
    )
    assert wait_until(Path("started1").exists, 20)
    time.sleep(1)
    daemons = [] if IS_CONTROL else cluster.find_processes("daemon", [1])
    send_signal(daemons, signal.SIGSTOP)
    time.sleep(2)
    cluster.isolate_hosts([1])
    send_signal(daemons, signal.SIGCONT)
    assert launcher.wait(30) == 125
    result_time, is_locked = get_time(), not is_lock_free()
    assert wait_until(is_lock_free, 20)
    print(f"locked at the result: {is_locked}; free {get_time() - result_time:.1f} s after it")
    return is_locked


run_case(find_bug)
