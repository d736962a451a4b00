#!/usr/bin/env python3
"""A rank below Python's subprocess hangs if a peer has waited for its message before it called
banyan_init."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from private_cluster import IS_CONTROL, compile_program, run_test, start_banyan

# Rank 1 starts its program 1 s after rank 0. subprocess.call closes inherited descriptors.
WRAPPER = f"""
import os, subprocess, sys, time
time.sleep(int(os.environ["BANYAN_RANK"]))
sys.exit(subprocess.call(sys.argv[1:], close_fds={not IS_CONTROL}))
"""
TIME_LIMIT_STATUS = 124


def test_wrapper():
    program = compile_program("receive_before_init")
    statuses = []
    for calls in ("fence", "dead_ranks", "poll"):
        statuses.append(
            start_banyan(
                "run", "-n", 2, "--time-limit", 15, sys.executable, "-c", WRAPPER, program, calls
            ).wait()
        )
        print(f"{calls}: status {statuses[-1]}", flush=True)
    if not set(statuses) <= {0, 3, TIME_LIMIT_STATUS}:
        return 2
    return 1 if any(statuses) else 0


run_test(test_wrapper)
