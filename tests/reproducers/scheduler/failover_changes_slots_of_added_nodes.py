#!/usr/bin/env python3
"""After a failover, all nodes that were added on one host have the slot count of the last one."""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from private_cluster import IS_CONTROL, get_status, run_banyan, run_test, send_signal, start_banyan


def test_slots():
    run_banyan("start", "--tree", "tree", "--local-nodes", 3, "--ppn", 2)
    run_banyan("nodes", "add", "--tree", "tree", "--local-nodes", 2, "--ppn", 8)
    run_banyan("nodes", "add", "--tree", "tree", "--local-nodes", 1, "--ppn", 1)
    old_status = get_status("tree")
    print("free slots by node:", old_status["free_slots"])
    if old_status["free_slots"] != [2, 2, 2, 8, 8, 1]:
        return 2
    # The second job needs all 23 slots, and so waits for the first.
    run_banyan("run", "--tree", "tree", "--detach", "-n", 1, "sleep", 3)
    job_id = run_banyan("run", "--tree", "tree", "--detach", "--no-wait", "-n", 23, "true").strip()
    if not IS_CONTROL:
        send_signal([old_status["root_pid"]], signal.SIGKILL)
    job_status = start_banyan("wait", "--tree", "tree", job_id).wait(60)
    new_status = get_status("tree")
    print("status of the queued job:", job_status)
    print("free slots by node:", new_status["free_slots"], "dead nodes:", new_status["dead_nodes"])
    if new_status["dead_nodes"]:
        return 2
    slot_counts = [
        free + used
        for free, used in zip(new_status["free_slots"], new_status["used_slots"], strict=False)
    ]
    return 0 if job_status == 0 and slot_counts == old_status["free_slots"] else 1


run_test(test_slots)
