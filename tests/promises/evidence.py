"""Everything that is known about one run, indexed for the checks."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from fault_log import Fault, Kind
from rank_sets import make_mask, parse_ranges
from summary import FenceGroup, MachineSummary

PROMISED_DEADLINE_S = 10

# Each item is (name of the check, description).
Violations = Iterator[tuple[str, str]]


@dataclass
class Death:
    """A fault, and the dead ranks for which it is the cause."""

    fault: Fault
    ranks: set[int]
    mask: int
    # From this time on, the ranks certainly had no contact with the survivors.
    isolation_time: float


class Evidence:
    def __init__(
        self,
        machines: list[MachineSummary],
        faults: list[Fault],
        report: dict[str, Any] | None,
        clock_skew_s: float = 0,
        has_failover: bool = False,
    ) -> None:
        """`report` is None if the launcher was killed.

        With `has_failover`, the loss of the root excuses nothing.
        """
        self.machines = machines
        self.faults = sorted(faults, key=lambda fault: fault.start_time)
        self.report = report
        self.has_failover = has_failover
        self.clock_skew_s = clock_skew_s
        self.lost_node_indexes = {
            index for fault in faults if fault.kind == Kind.MACHINE_LOSS for index in fault.nodes
        }
        self.nodes = [
            node
            for machine in machines
            for node in machine.nodes
            if node.index not in self.lost_node_indexes
        ]
        self.job_maps = [job_map for machine in machines for job_map in machine.job_maps]
        self.node_ranks = decode_job_map(self.job_maps[0]) if self.job_maps else []
        self.recorded_ranks = {rank for node in self.nodes for rank in node.ranks}
        self.unfinished_ranks = dict(item for node in self.nodes for item in node.unfinished_ranks)
        self.survivors = self.recorded_ranks - self.unfinished_ranks.keys()
        self.root_loss = (
            None if has_failover else next(filter(self._is_root_loss, self.faults), None)
        )

        # Maps (round, participants) to each node's index and calls.
        self.fences: dict[tuple[int, str], list[tuple[int, FenceGroup]]] = defaultdict(list)
        for node in self.nodes:
            for group in node.fences:
                self.fences[group.round_index, group.participants].append((node.index, group))

        self.verdict_times = self._find_verdict_times()
        self.dead_ranks = set(self.verdict_times) | set(report["dead_ranks"] if report else ())
        self.deaths = self._attribute_deaths() if self.node_ranks else []
        self.death_by_rank = {rank: death for death in self.deaths for rank in death.ranks}

    def get_affected_ranks(self, fault: Fault) -> set[int]:
        return set(fault.ranks).union(*(self.node_ranks[index] for index in fault.nodes))

    def _is_root_loss(self, fault: Fault) -> bool:
        is_fatal = fault.must_be_fatal or (fault.may_be_fatal and not self.survivors)
        return fault.includes_root and is_fatal

    def _find_verdict_times(self) -> dict[int, float]:
        """Returns, for each dead rank, the first time at which any rank saw it in a dead set."""
        first_times: dict[str, float] = defaultdict(lambda: math.inf)
        for node in self.nodes:
            for view in node.views:
                first_times[view.dead_ranks] = min(first_times[view.dead_ranks], view.first_time)
        verdict_times: dict[int, float] = {}
        for dead_ranks, time in sorted(first_times.items(), key=lambda item: -item[1]):
            verdict_times |= dict.fromkeys(itertools.chain(*parse_ranges(dead_ranks)), time)
        return verdict_times

    def _attribute_deaths(self) -> list[Death]:
        deaths = []
        unattributed_ranks = set(self.dead_ranks)
        for fault in self.faults:
            if not fault.may_be_fatal:
                continue
            candidates = self.get_affected_ranks(fault) & unattributed_ranks
            if ranks := {rank for rank in candidates if self._can_be_cause(fault, rank)}:
                unattributed_ranks -= ranks
                verdict_time = max(self.verdict_times.get(rank, math.inf) for rank in ranks)
                may_have_resumed = fault.earliest_start_time + fault.duration_s < verdict_time
                is_continuous = fault.must_be_fatal or not may_have_resumed
                time = fault.latest_start_time if is_continuous else verdict_time
                deaths.append(Death(fault, ranks, make_mask(ranks), time + self.clock_skew_s))
        return deaths

    def _can_be_cause(self, fault: Fault, rank: int) -> bool:
        verdict_time = self.verdict_times.get(rank, fault.start_time)
        if verdict_time < fault.earliest_start_time - self.clock_skew_s:
            return False
        return fault.must_be_fatal or verdict_time < fault.latest_end_time + PROMISED_DEADLINE_S


def decode_job_map(runs: list[tuple[int, int]]) -> list[range]:
    rank_counts = (rank_count for rank_count, node_count in runs for _ in range(node_count))
    bounds = itertools.accumulate(rank_counts, initial=0)
    return list(itertools.starmap(range, itertools.pairwise(bounds)))
