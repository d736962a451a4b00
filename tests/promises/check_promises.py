#!/usr/bin/python3
"""Checks a run of promise_load against banyan's promises. Exits with 1 after any violation."""

import argparse
import gc
import json
import math
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import deadline_checks
import safety_checks
from coverage_checks import check_coverage, count_operations, is_within_wireup
from evidence import Death, Evidence
from fault_log import Fault, read_fault_log
from rank_sets import format_mask, make_mask
from records import WIREUP, Status
from summary import read_summary

PRINTED_VIOLATIONS_PER_CHECK = 5
CHECKS = (
    safety_checks.check_launch,
    safety_checks.check_fences,
    safety_checks.check_messages,
    safety_checks.check_views,
    safety_checks.check_fenced_nodes,
    safety_checks.check_losses,
    safety_checks.check_report,
    deadline_checks.check_detection,
    deadline_checks.check_fence_deadlines,
    deadline_checks.check_termination,
    check_coverage,
)


def find_violations(evidence: Evidence) -> dict[str, list[str]]:
    """Maps the name of each failed check to its descriptions."""
    if not evidence.node_ranks:
        return {"vacuous": ["no record contains the job map"]}
    violations = defaultdict(list)
    for machine in evidence.machines:
        for name, text in machine.violations:
            violations[name].append(text)
    for check in CHECKS:
        for name, text in check(evidence):
            violations[name].append(text)
    return dict(violations)


def format_fault(fault: Fault) -> str:
    words = [str(fault.kind)]
    if fault.includes_root:
        words.append("root")
    for name, members in (("nodes", fault.nodes), ("ranks", fault.ranks)):
        if members:
            text = format_mask(make_mask(members))
            words.append(f"{name} {text}" if len(text) < 40 else f"{len(members)} {name}")
    if fault.end_time is not None:
        words.append(f"for {fault.duration_s:.2f} s")
    return " ".join(words)


def format_death(evidence: Evidence, death: Death) -> str:
    start_time = death.fault.start_time
    notifications = deadline_checks.find_notifications(evidence, death)
    detection_s = max((time - start_time for _, time in notifications), default=math.nan)
    calls = deadline_checks.find_failed_fence_calls(evidence, death)
    failure_s = max((end - max(entry, start_time) for _, entry, end in calls), default=math.nan)
    return (
        f": {len(death.ranks)} ranks dead, worst detection {detection_s:.3f} s, "
        f"worst fence failure {failure_s:.3f} s "
        f"(+-{death.fault.uncertainty_s + evidence.clock_skew_s:.3f} s)"
    )


def format_wireup_fences(evidence: Evidence) -> Iterator[str]:
    for (round_index, _), node_groups in sorted(evidence.fences.items()):
        groups = [group for _, group in node_groups if group.flags & WIREUP and group.has_finalized]
        if groups:
            entry_time = max(group.last_entry_time for group in groups)
            duration_s = max(group.longest_calls[-1][1] for group in groups) - entry_time
            status = Status(groups[0].status).name
            yield f"wireup fence {round_index}: {status} {duration_s:.3f} s after the last entry"


def format_result(evidence: Evidence, violations: dict[str, list[str]]) -> str:
    lines = [", ".join(f"{count} {name}" for name, count in count_operations(evidence).items())]
    lines.extend(format_wireup_fences(evidence))
    for fault in evidence.faults:
        offset_s = fault.start_time - evidence.faults[0].start_time
        results = (
            format_death(evidence, death) for death in evidence.deaths if death.fault is fault
        )
        phase = " within a wireup fence" if is_within_wireup(evidence, fault) else ""
        lines.append(f"{offset_s:7.2f} s  {format_fault(fault)}{phase}{''.join(results)}")
    for name, texts in sorted(violations.items()):
        lines.append(f"VIOLATION {name} ({len(texts)})")
        lines.extend(f"  {text[:500]}" for text in texts[:PRINTED_VIOLATIONS_PER_CHECK])
    lines.append("FAILED" if violations else "PASSED")
    return "\n".join(lines)


def read_evidence(
    pack_paths: list[Path],
    fault_log_path: Path,
    report_path: Path,
    clock_skew_s: float = 0,
    has_failover: bool = False,
) -> Evidence:
    machines = [
        read_summary(file)
        for path in pack_paths
        for file in (sorted(path.rglob("*.pack")) if path.is_dir() else [path])
    ]
    report = json.loads(report_path.read_text() or "null")
    return Evidence(machines, read_fault_log(fault_log_path), report, clock_skew_s, has_failover)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("packs", type=Path, nargs="+", help="files, or directories with *.pack")
    parser.add_argument("--faults", type=Path, required=True, help="the JSON fault log")
    parser.add_argument("--report", type=Path, required=True, help="the launcher's --report")
    parser.add_argument(
        "--clock-skew-ms", type=float, default=0, help="the maximum difference between two clocks"
    )
    parser.add_argument("--allow-no-faults", action="store_true", help="accept an empty fault log")
    parser.add_argument("--failover", action="store_true", help="the job must outlive the root")
    arguments = parser.parse_args()
    gc.disable()  # The evidence is millions of acyclic tuples.
    evidence = read_evidence(
        arguments.packs,
        arguments.faults,
        arguments.report,
        arguments.clock_skew_ms / 1000,
        arguments.failover,
    )
    violations = find_violations(evidence)
    if not evidence.faults and not arguments.allow_no_faults:
        violations.setdefault("vacuous", []).append("the fault log is empty")
    print(format_result(evidence, violations))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
