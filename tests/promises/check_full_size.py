#!/usr/bin/python3
"""Runs the streamed scenarios of full_size_scenarios.py, and prints a verdict for each promise.

Exits with 1 unless every scenario has run and passed. Further arguments go to pytest.
"""

import argparse
import os
import random
import sys
import time
from collections import Counter
from pathlib import Path

import pytest

# The prefix of each promise's checks, and its measured times.
PROMISES = {
    "Launch": ("P1.", ("launch and wireup", "end of a failed launch")),
    "Fence": ("P2.", ("fence failure", "reads")),
    "Messages": ("P3.", ()),
    "Deaths": ("P4.", ("death known everywhere", "end of a dead node's ranks")),
    "Pauses": ("P5.", ()),
    "No false death": ("only_failed_lost", ()),
}
# No scenario starts with less than this left of --time-limit-s.
MAX_SCENARIO_DURATION_S = 60


class VerdictPlugin:
    def __init__(self, time_limit_s: float) -> None:
        self._last_start_time = time.monotonic() + time_limit_s - MAX_SCENARIO_DURATION_S
        self._operation_counts: Counter[str] = Counter()
        self._times_s: list[tuple[str, float, str]] = []  # (name, time, scenario)
        self._violations: list[tuple[str, str]] = []  # (check, description)
        self.unchecked_scenarios: list[str] = []

    def pytest_runtest_setup(self) -> None:
        if time.monotonic() > self._last_start_time:
            pytest.skip("--time-limit-s is too short")

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.passed and report.when != "call":
            return
        scenario = report.nodeid.split("::test_")[1]
        checks = dict(report.user_properties).get("checks") if report.when == "call" else None
        counts, times_s, violations = checks if isinstance(checks, tuple) else ({}, {}, {})
        self._operation_counts.update(counts)
        self._times_s += [(name, time_s, scenario) for name, time_s in times_s.items()]
        for check, texts in violations.items():
            self._violations.append((check, f"{scenario}: {len(texts)} x {texts[0][:200]}"))
        if not report.passed and not violations:
            self.unchecked_scenarios.append(f"{scenario} ({report.outcome} in {report.when})")
        text = ", ".join(f"{name} {time_s:.1f} s" for name, time_s in times_s.items())
        print(f"\n{report.outcome.upper()} {scenario} in {report.duration:.0f} s: {text}")

    def print_verdicts(self) -> None:
        print(", ".join(f"{count} {name}" for name, count in self._operation_counts.items()))
        for promise, (prefix, time_names) in PROMISES.items():
            is_violated = any(check.startswith(prefix) for check, _ in self._violations)
            verdict = "INCOMPLETE" if self.unchecked_scenarios else "KEPT"
            print(f"{promise}: {'VIOLATED' if is_violated else verdict}")
            for time_name in time_names:
                if rows := [row for row in self._times_s if row[0] == time_name]:
                    print("  worst {}: {:.2f} s in {}".format(*max(rows)))
        for check, text in self._violations:
            print(f"VIOLATION {check} in {text}")
        for scenario in self.unchecked_scenarios:
            print(f"NO VERDICT from {scenario}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--time-limit-s", type=float, default=480)
    arguments, pytest_arguments = parser.parse_known_args()
    os.environ["PROMISE_SEED"] = str(arguments.seed)
    plugin = VerdictPlugin(arguments.time_limit_s)
    path = Path(__file__).with_name("full_size_scenarios.py")
    options = [str(path), "-q", "--tb=short", "-k", "table or failed_launch", *pytest_arguments]
    exit_status = pytest.main(options, plugins=[plugin])
    print(f"--seed {arguments.seed}")
    plugin.print_verdicts()
    return 1 if exit_status or plugin.unchecked_scenarios else 0


if __name__ == "__main__":
    sys.exit(main())
