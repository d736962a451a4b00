#!/usr/bin/env python3
"""With --distribution cyclic, the messages of one job grow a daemon by more than 64 MiB."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from private_cluster import IS_CONTROL, compile_program, run_test, start_banyan


def test_memory():
    program = compile_program("sends_to_idle_ranks")
    job = start_banyan(
        "run",
        "--local-nodes",
        2,
        "--ppn",
        400,
        "--distribution",
        "block" if IS_CONTROL else "cyclic",
        "--time-limit",
        120,
        program,
        stdout=subprocess.PIPE,
    )
    output = job.communicate()[0]
    if job.returncode != 7:
        return 2
    growth_mib = int(output) / 1024
    print(f"the daemon has grown by {growth_mib:.0f} MiB")
    return 1 if growth_mib >= 64 else 0


run_test(test_memory)
