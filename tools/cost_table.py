"""The recorded duration and CPU load of the tests, which decide their order and CPU counts.

A row of the table describes one long test, or the average of a file's other tests.
"""

import csv
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

MIN_LONG_TEST_DURATION_S = 4


@dataclass(frozen=True)
class Cost:
    duration_s: float
    load: float  # the average number of busy CPUs


UNKNOWN_COST = Cost(duration_s=MIN_LONG_TEST_DURATION_S, load=2)


def get_file_name(test_id: str) -> str:
    return test_id.partition("::")[0]


class CostTable:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._costs: dict[str, Cost] = {}
        if path.exists():
            with path.open(newline="") as table_file:
                for duration_s, load, name in csv.reader(table_file, delimiter="\t"):
                    self._costs[name] = Cost(float(duration_s), float(load))

    def is_long(self, test_id: str) -> bool:
        return test_id in self._costs

    def get_cost(self, test_id: str) -> Cost:
        name = test_id if self.is_long(test_id) else get_file_name(test_id)
        return self._costs.get(name, UNKNOWN_COST)

    def write_measurements(self, costs_by_test_id: dict[str, Cost], omitted_ids: set[str]) -> None:
        """Replaces the rows of the files that have a measured test, except those of omitted_ids."""
        measured_files = set(map(get_file_name, costs_by_test_id))
        groups = defaultdict(list)
        for name, cost in self._costs.items():
            file_name = get_file_name(name)
            is_replaced = file_name in measured_files and name not in omitted_ids
            if not is_replaced and Path(file_name).exists():
                groups[name].append(cost)
        for test_id, cost in costs_by_test_id.items():
            is_long = cost.duration_s >= MIN_LONG_TEST_DURATION_S
            groups[test_id if is_long else get_file_name(test_id)].append(cost)
        with self._path.open("w", newline="") as table_file:
            writer = csv.writer(table_file, delimiter="\t", lineterminator="\n")
            for name, costs in sorted(groups.items()):
                duration_s = fmean(cost.duration_s for cost in costs)
                load = fmean(cost.load for cost in costs)
                writer.writerow([f"{duration_s:.2f}", f"{load:.2f}", name])
