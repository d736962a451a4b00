#!/usr/bin/python3
"""Checks a failed launch of promise_load. Exits with 1 after any violation.

Run `pack_records.py --allow-empty` on every live machine, at most 30 s after the launcher's exit.
"""

import argparse
import re
import sys
from collections import Counter
from pathlib import Path

from evidence import Violations
from safety_checks import LOST_NODE_EXIT_STATUS, format_ranks
from summary import MachineSummary, read_summary


def check_failure_report(exit_status: int, stderr: str, dead_host: str) -> Violations:
    if exit_status != LOST_NODE_EXIT_STATUS:
        yield "P1.failure", f"the exit status is {exit_status}, expected {LOST_NODE_EXIT_STATUS}"
    if not re.search(rf"\b{re.escape(dead_host)}\b", stderr):
        yield "P1.failure", f"stderr does not name {dead_host}: {stderr!r}"


def check_rank_processes(machines: list[MachineSummary], machine_count: int) -> Violations:
    if len(machines) != machine_count:
        yield "vacuous", f"{len(machines)} packs, expected {machine_count}"
    starts = Counter(rank for machine in machines for rank in machine.started_ranks)
    if repeated_ranks := {rank for rank, count in starts.items() if count > 1}:
        yield "P1.once", f"{format_ranks(repeated_ranks)} started more than once"
    if starts:
        yield "P1.commit", f"{format_ranks(set(starts))} started, but a host never called back"
    for machine in machines:
        yield from machine.violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains one *.pack per live machine")
    parser.add_argument("--machine-count", type=int, required=True, help="live machines")
    parser.add_argument("--exit-status", type=int, required=True, help="of the launcher")
    parser.add_argument("--stderr", type=Path, required=True, help="the launcher's stderr")
    parser.add_argument("--dead-host", required=True, help="was dead before the launch")
    arguments = parser.parse_args()
    machines = [read_summary(path) for path in arguments.directory.rglob("*.pack")]
    stderr = arguments.stderr.read_text()
    violations = [
        *check_failure_report(arguments.exit_status, stderr, arguments.dead_host),
        *check_rank_processes(machines, arguments.machine_count),
    ]
    start_count = sum(len(machine.started_ranks) for machine in machines)
    print(f"{len(machines)} machines, {start_count} rank starts")
    for name, text in violations:
        print(f"VIOLATION {name}: {text[:500]}")
    print("FAILED" if violations else "PASSED")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
