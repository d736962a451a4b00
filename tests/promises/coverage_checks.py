"""Refuses a run in which the other checks would pass because too little happened."""

from evidence import Evidence, Violations
from fault_log import OUTAGE_KINDS, Fault
from records import LARGE, SUBSET, WIREUP, Status


def count_operations(evidence: Evidence) -> dict[str, int]:
    outcomes = [
        {(group.status, group.flags) for _, group in groups} for groups in evidence.fences.values()
    ]
    sends = [row for node in evidence.nodes for row in node.sends]
    return {
        "ranks": len(evidence.recorded_ranks),
        "full fences": sum((Status.OK, 0) in outcome for outcome in outcomes),
        "subset fences": sum((Status.OK, SUBSET) in outcome for outcome in outcomes),
        "large fences": sum((Status.OK, LARGE) in outcome for outcome in outcomes),
        "failed fences": sum(Status.RANKS_LOST in dict(outcome) for outcome in outcomes),
        "gets": sum(node.get_count for node in evidence.nodes),
        "delivered sends": sum(row.delivered_count for row in sends),
        "undelivered sends": sum(row.sent_count - row.delivered_count for row in sends),
        "receives": sum(row.received_count for node in evidence.nodes for row in node.receives),
    }


def is_within_wireup(evidence: Evidence, fault: Fault) -> bool:
    """Tests whether all ranks of most nodes were inside a wireup fence when `fault` began."""
    pending_count = sum(
        any(
            group.flags & WIREUP
            and group.last_entry_time < fault.start_time < group.first_return_time
            for group in node.fences
        )
        for node in evidence.nodes
    )
    return 2 * pending_count > len(evidence.nodes)


def check_coverage(evidence: Evidence) -> Violations:
    counts = count_operations(evidence)
    for name in ("full fences", "subset fences", "gets", "delivered sends", "receives"):
        if counts[name] == 0:
            yield "vacuous", f"the run has no {name}"
    if evidence.deaths and counts["failed fences"] == 0 and not evidence.root_loss:
        yield "vacuous", "ranks died, but no fence failed"
    if not evidence.survivors and not evidence.root_loss:
        yield "vacuous", "no rank finalized"

    successes = [
        group for node in evidence.nodes for group in node.fences if group.status == Status.OK
    ]
    if not successes:
        return
    first_time = min(group.first_return_time for group in successes)
    last_time = max(group.last_entry_time for group in successes)
    for fault in evidence.faults:
        name = f"the {fault.kind} at {fault.start_time:.3f}"
        needs_target = fault.must_be_fatal or fault.kind in OUTAGE_KINDS
        if needs_target and not (fault.nodes or fault.ranks or fault.includes_root):
            yield "vacuous", f"{name} has no target"
        is_early = (fault.start_time if needs_target else fault.latest_end_time) < first_time
        if is_early and not is_within_wireup(evidence, fault):
            yield "vacuous", f"{name} precedes the first successful fence"
        if fault.start_time > last_time and not evidence.root_loss:
            yield "vacuous", f"no successful fence follows {name}"
        if fault is evidence.root_loss and evidence.survivors:
            yield "vacuous", f"ranks finalized in spite of {name}, which includes the root"
