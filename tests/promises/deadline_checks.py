"""The checks of deadlines. A deadline counts as missed if it is missed for every fault time and
clock offset that the fault log and the clock skew allow."""

import math
from collections.abc import Iterator

from evidence import PROMISED_DEADLINE_S, Death, Evidence, Violations
from fault_log import OUTAGE_KINDS, Fault, Kind
from rank_sets import parse_mask
from records import Status

CRASH_TARGET_S = 1
SILENCE_TARGET_S = 7
MAX_LEASE_S = 9
SELF_TERMINATION_S = 10
TERMINATION_AFTER_VERDICT_S = 4
# The bound for what the documentation calls "at once" or "when the outage ends".
IMMEDIATE_S = 1


def find_concurrent_faults(evidence: Evidence, fault: Fault, duration_s: float) -> list[Fault]:
    """Returns the other outages and undetected deaths in the `duration_s` after `fault`."""
    detection_times = {
        id(death.fault): max(evidence.verdict_times.get(rank, math.inf) for rank in death.ranks)
        for death in evidence.deaths
    }
    return [
        other
        for other in evidence.faults
        if other is not fault
        and other.kind not in (Kind.DELAY, Kind.PACKET_LOSS)
        and other.earliest_start_time < fault.latest_start_time + duration_s
        and detection_times.get(id(other), other.latest_end_time) > fault.earliest_start_time
    ]


def get_target_s(evidence: Evidence, fault: Fault) -> float:
    """Returns the detection target, which applies only to a fault with no concurrent one."""
    if evidence.has_failover and fault.includes_root:
        return math.inf
    target_s = CRASH_TARGET_S if fault.kind == Kind.CRASH else SILENCE_TARGET_S
    return math.inf if find_concurrent_faults(evidence, fault, target_s) else target_s


def is_deadline_missed(evidence: Evidence, node_index: int, start_time: float, time: float) -> bool:
    """Each outage of the root or the network after the first extends the deadline.

    So does an outage of the node alone.
    """
    deadline = start_time + PROMISED_DEADLINE_S + evidence.clock_skew_s
    if time <= deadline:
        return False
    root_outage_count = 0
    for fault in evidence.faults:
        if fault.kind not in OUTAGE_KINDS or fault.must_be_fatal:
            continue
        if fault.latest_end_time < start_time or fault.earliest_start_time > deadline:
            continue
        root_outage_count += fault.includes_root
        if fault.includes_root and root_outage_count > 1:
            deadline += fault.duration_s
        is_node_outage = node_index in fault.nodes and not fault.includes_root
        if is_node_outage and fault.latest_end_time > deadline:
            deadline = fault.latest_end_time + IMMEDIATE_S
    return time > deadline


def find_notifications(evidence: Evidence, death: Death) -> Iterator[tuple[int, float]]:
    """Yields each surviving node's index, and when its last survivor learned of all of `death`."""
    dead_sets = {view.dead_ranks for node in evidence.nodes for view in node.views}
    supersets = {text for text in dead_sets if not death.mask & ~parse_mask(text)}
    for node in evidence.nodes:
        if node.final_epochs:
            times = (view.last_time for view in node.views if view.dead_ranks in supersets)
            yield node.index, min(times, default=math.inf)


def find_failed_fence_calls(evidence: Evidence, death: Death) -> Iterator[tuple[int, float, float]]:
    """Yields (node index, entry time, return time) of survivors' fences with a rank of `death`."""
    for (_, participants), node_groups in evidence.fences.items():
        if parse_mask(participants) & death.mask:
            for node_index, group in node_groups:
                if group.lost_ranks and group.has_finalized and group.status == Status.RANKS_LOST:
                    for entry_time, return_time in group.longest_calls:
                        if return_time > death.fault.earliest_start_time:
                            yield node_index, entry_time, return_time


def check_detection(evidence: Evidence) -> Violations:
    for death in evidence.deaths:
        fault = death.fault
        target_s = get_target_s(evidence, fault)
        for node_index, time in find_notifications(evidence, death):
            text = (
                f"node {node_index} learned of a {fault.kind} after {time - fault.start_time:.3f} s"
            )
            if is_deadline_missed(evidence, node_index, fault.latest_start_time, time):
                yield "P4.deadline", text
            elif time - fault.latest_start_time - evidence.clock_skew_s >= target_s:
                yield "P4.target", f"{text}; the target is {target_s} s"


def check_fence_deadlines(evidence: Evidence) -> Violations:
    for death in evidence.deaths:
        for node_index, entry_time, return_time in find_failed_fence_calls(evidence, death):
            start_time = max(entry_time, death.fault.latest_start_time)
            if is_deadline_missed(evidence, node_index, start_time, return_time):
                text = f"took {return_time - start_time:.3f} s to fail after a {death.fault.kind}"
                yield "P2.deadline", f"a fence on node {node_index} {text}"


def get_termination_deadline(fault: Fault, verdict_time: float) -> float:
    """Returns the time by which the ranks that a fatal `fault` affects must have ended."""
    if fault.kind == Kind.CRASH:
        return fault.latest_start_time + IMMEDIATE_S
    is_cut_off = fault.kind == Kind.PARTITION or fault.includes_root
    deadline = min(
        fault.latest_start_time + (SELF_TERMINATION_S if is_cut_off else MAX_LEASE_S),
        verdict_time + TERMINATION_AFTER_VERDICT_S,
    )
    if fault.kind == Kind.PAUSE:
        return max(deadline, fault.latest_end_time + IMMEDIATE_S)
    return deadline


def check_termination(evidence: Evidence) -> Violations:
    for rank, last_time in evidence.unfinished_ranks.items():
        death = evidence.death_by_rank.get(rank)
        if not (fault := death.fault if death else evidence.root_loss):
            continue
        deadline = get_termination_deadline(fault, evidence.verdict_times.get(rank, math.inf))
        if last_time > deadline + evidence.clock_skew_s:
            text = f"{last_time - fault.start_time:.3f} s after a fatal {fault.kind}"
            yield "P4.termination", f"rank {rank} was running {text}"
