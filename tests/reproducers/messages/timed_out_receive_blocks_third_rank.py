#!/usr/bin/env python3
"""After one rank's receive has timed out, another rank's blocked receive from the same source gets
nothing."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from private_cluster import IS_CONTROL, compile_program, run_test, start_banyan


def test_blocked_receive():
    program = compile_program("receive_after_abandoned_overdraft")
    for mode in ["control"] * 2 if IS_CONTROL else ["timeout"] * 3 + ["stop"]:
        job = start_banyan(
            "run",
            "--local-nodes",
            1,
            "--ppn",
            64,
            "--time-limit",
            30,
            program,
            mode,
            stderr=subprocess.DEVNULL,
        )
        if job.wait() != 7:
            return 1 if job.returncode == 3 else 2
    return 0


run_test(test_blocked_receive)
