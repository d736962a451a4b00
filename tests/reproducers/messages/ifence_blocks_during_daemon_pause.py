#!/usr/bin/env python3
# Known issue: see docs/known-issues.md.
"""banyan_ifence blocks for a whole pause of the daemon if an earlier banyan_isend has filled the
socket."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from private_cluster import IS_CONTROL, compile_program, run_test, start_banyan


def test_ifence():
    program = compile_program("ifence_behind_isend")
    job = start_banyan(
        "run",
        "--local-nodes",
        2,
        "--ppn",
        1,
        "--time-limit",
        30,
        program,
        "control" if IS_CONTROL else "pause",
    )
    return {0: 0, 3: 1}.get(job.wait(), 2)


run_test(test_ifence)
