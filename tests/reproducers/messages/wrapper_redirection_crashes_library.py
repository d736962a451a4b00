#!/usr/bin/env python3
"""A script that redirects or closes descriptor 10 or 13 makes its libbanyan program crash or
fail."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from private_cluster import IS_CONTROL, compile_program, run_test, start_banyan

SCRIPTS = [
    'while read -u {first} name; do "$0" "$name" || exit; done {first}<input_list',
    'exec {first}>lock.$BANYAN_RANK; flock {first}; "$0"',
    '"$0" {first}>&-',
    '"$0" {second}>&-',
]


def test_redirections():
    program = compile_program("put_fence_get")
    with open("input_list", "w") as input_file:
        input_file.write("station_data.nc\n")
    descriptors = {"first": 8, "second": 9} if IS_CONTROL else {"first": 10, "second": 13}
    statuses = []
    for script in (text.format(**descriptors) for text in SCRIPTS):
        statuses.append(
            start_banyan(
                "run", "-n", 2, "--time-limit", 20, "bash", "-c", "ulimit -c 0; " + script, program
            ).wait()
        )
        print(f"status {statuses[-1]}: {script}", flush=True)
    return 1 if any(statuses) else 0


run_test(test_redirections)
