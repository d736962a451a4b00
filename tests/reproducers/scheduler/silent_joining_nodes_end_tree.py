#!/usr/bin/env python3
"""Joining nodes that have been silent for 2 s are promoted, and the tree then loses its quorum."""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from private_cluster import (
    IS_CONTROL,
    SetupError,
    list_daemon_pids,
    run_banyan,
    run_test,
    send_signal,
    start_banyan,
    wait_until,
)


def test_join():
    run_banyan("start", "--tree", "tree", "--local-nodes", 3, "--ppn", 1)
    old_pids = list_daemon_pids()
    job = start_banyan(
        "run", "--tree", "tree", "-n", 3, "sh", "-c", "touch started.$BANYAN_RANK; exec sleep 18"
    )
    wait_until(lambda: all(os.path.exists(f"started.{rank}") for rank in range(3)), "the ranks run")

    # The join waits for a node that pauses for 2.8 s.
    paused_pids = [max(old_pids)]
    pause_time = time.monotonic()
    send_signal(paused_pids, signal.SIGSTOP)
    add_command = start_banyan("nodes", "add", "--tree", "tree", "--local-nodes", 4)
    wait_until(lambda: os.path.exists("tree.nodes"), "the nodes are admitted", timeout_s=1)
    time.sleep(0.5)
    new_pids = list_daemon_pids() - old_pids
    if (
        len(new_pids) != 4
        or add_command.poll() is not None
        or "node_added" in Path("tree.log").read_text()
    ):
        raise SetupError("expected 4 nodes that are still joining")
    if not IS_CONTROL:
        send_signal(new_pids, signal.SIGSTOP)  # as if their host had lost power
    time.sleep(max(0, pause_time + 2.8 - time.monotonic()))
    send_signal(paused_pids, signal.SIGCONT)

    print("status of nodes add:", add_command.wait(60))
    print("status of the job on the 3 original nodes:", job.wait(60))
    if job.returncode != 0:
        print(run_banyan("log", "--tree", "tree"))
    return 0 if job.returncode == 0 else 1


run_test(test_join)
