"""The checks across ranks that involve no deadline."""

import math
from collections import Counter, defaultdict

from evidence import Evidence, Violations
from fault_log import Kind
from rank_sets import format_mask, make_mask, parse_mask
from records import Status
from summary import FenceGroup

LOST_NODE_EXIT_STATUS = 125
KILLED_RANK_EXIT_STATUS = 137


def format_ranks(ranks: set[int]) -> str:
    return f"ranks [{format_mask(make_mask(ranks))}]"


def check_launch(evidence: Evidence) -> Violations:
    starts = Counter(rank for machine in evidence.machines for rank in machine.started_ranks)
    if repeated_ranks := {rank for rank, count in starts.items() if count > 1}:
        yield "P1.once", f"{format_ranks(repeated_ranks)} started more than once"
    expected_ranks = {
        rank
        for index, ranks in enumerate(evidence.node_ranks)
        if index not in evidence.lost_node_indexes
        for rank in ranks
    }
    if missing_ranks := expected_ranks - evidence.recorded_ranks:
        yield "P1.once", f"{format_ranks(missing_ranks)} have no record of banyan_init"

    identities = {text for machine in evidence.machines for text in machine.job_identities}
    if len(identities) > 1 or any(job_map != evidence.job_maps[0] for job_map in evidence.job_maps):
        yield "P1.job_map", f"the ranks have different job maps: {sorted(identities)}"
    for node in evidence.nodes:
        if misplaced_ranks := set(node.ranks) - set(evidence.node_ranks[node.index]):
            yield "P1.job_map", f"{format_ranks(misplaced_ranks)} ran on node {node.index}"
    size = (len(evidence.node_ranks), evidence.node_ranks[-1].stop)
    if (report := evidence.report) and size != (report["node_count"], report["rank_count"]):
        yield "P1.job_map", f"the report's node_count and rank_count differ from {size}"


def check_fences(evidence: Evidence) -> Violations:
    recorded_mask = make_mask(evidence.recorded_ranks)
    for (round_index, participants), node_groups in evidence.fences.items():
        name = f"fence {round_index} of [{participants[:40]}]"
        mask = parse_mask(participants)
        groups = [group for _, group in node_groups]
        outcomes = {
            (group.status, group.lost_ranks)
            for group in groups
            if group.has_finalized or group.status == Status.OK
        }
        if len(outcomes) > 1:
            yield "P2.agreement", f"{name} has the (status, lost ranks) {sorted(outcomes)}"
        for status, lost_ranks in outcomes:
            if (status == Status.OK) == bool(lost_ranks) or parse_mask(lost_ranks) & ~mask:
                yield "P2.lost_ranks", f"{name} has status {status} and lost [{lost_ranks}]"
        if any(status == Status.OK for status, _ in outcomes):
            expected_count = (mask & recorded_mask).bit_count()
            yield from check_successful_fence(evidence, name, groups, expected_count)


def check_successful_fence(
    evidence: Evidence, name: str, groups: list[FenceGroup], expected_count: int
) -> Violations:
    entry_count = sum(group.call_count for group in groups)
    if entry_count < expected_count:
        yield "P2.barrier", f"{name} succeeded with {entry_count} of {expected_count} entries"
    last_entry_time = max(group.last_entry_time for group in groups)
    success_time = min(group.first_return_time for group in groups if group.status == Status.OK)
    if (lead_s := last_entry_time - success_time) > evidence.clock_skew_s:
        yield "P2.barrier", f"{name} succeeded {lead_s:.6f} s before the last entry"
    for death in evidence.deaths:
        lead_s = last_entry_time - death.isolation_time
        if lead_s > 0 and death.mask & parse_mask(groups[0].participants):
            text = f"{format_ranks(death.ranks)} failed {lead_s:.6f} s before the last entry"
            yield "P2.dead_participant", f"{name} succeeded, but {text}"


def check_messages(evidence: Evidence) -> Violations:
    received_counts = {
        (row.source, row.destination): row.received_count
        for node in evidence.nodes
        for row in node.receives
    }
    for node in evidence.nodes:
        for source, destination, sent_count, delivered_count, send_time in node.sends:
            received_count = received_counts.get((source, destination), 0)
            received_counts[source, destination] = received_count - sent_count
            if received_count < delivered_count and destination in evidence.survivors:
                text = f"{delivered_count} delivered, {received_count} received"
                yield "P3.loss", f"rank {source} to rank {destination}: {text}"
            if send_time:
                yield from check_acknowledgement(evidence, source, destination, send_time)
    for (source, destination), excess_count in received_counts.items():
        # A rank can be killed between a send and its record.
        if excess_count > (source not in evidence.survivors) and source in evidence.recorded_ranks:
            text = f"{excess_count} more received than sent"
            yield "P3.unsent", f"rank {source} to rank {destination}: {text}"


def check_acknowledgement(
    evidence: Evidence, source: int, destination: int, send_time: float
) -> Violations:
    """No acknowledgement can pass between a failed node and a survivor."""
    for rank, peer in ((source, destination), (destination, source)):
        death = evidence.death_by_rank.get(rank)
        if not death or rank in death.fault.ranks or peer not in evidence.survivors:
            continue
        if (delay_s := send_time - death.isolation_time) > 0:
            text = f"a send {delay_s:.6f} s after the failure of rank {rank}'s node was delivered"
            yield "P3.acknowledgement", f"rank {source} to rank {destination}: {text}"


def check_views(evidence: Evidence) -> Violations:
    sets_by_epoch = defaultdict(set, {0: {""}})
    for node in evidence.nodes:
        for view in node.views:
            sets_by_epoch[view.epoch].add(view.dead_ranks)
    previous_mask = 0
    for epoch, dead_sets in sorted(sets_by_epoch.items()):
        if len(dead_sets) > 1 or (epoch > 0 and "" in dead_sets):
            yield "P4.agreement", f"epoch {epoch} has the dead sets {sorted(dead_sets)}"
        mask = parse_mask(min(dead_sets))
        if previous_mask & ~mask:
            yield "P4.monotonic", f"epoch {epoch} lacks [{format_mask(previous_mask & ~mask)}]"
        previous_mask = mask
    dead_mask = make_mask(evidence.dead_ranks)
    for epoch in {epoch for node in evidence.nodes for epoch in node.final_epochs}:
        if missing_mask := dead_mask & ~parse_mask(min(sets_by_epoch[epoch])):
            text = f"survivors ended at epoch {epoch}, which lacks [{format_mask(missing_mask)}]"
            yield "P4.final_set", text


def check_fenced_nodes(evidence: Evidence) -> Violations:
    def get_delay_s(rank: int, time: float) -> float:
        return time - evidence.verdict_times.get(rank, math.inf) - evidence.clock_skew_s

    for node in evidence.nodes:
        for destination, source, _, send_time in node.receives:
            if send_time and (delay_s := get_delay_s(source, send_time)) > 0:
                text = f"a message that rank {source} sent {delay_s:.6f} s after its verdict"
                yield "P4.fenced_message", f"rank {destination} received {text}"
        last_rank = max(node.ranks, key=lambda rank: evidence.verdict_times.get(rank, math.inf))
        if not (death := evidence.death_by_rank.get(last_rank)):
            continue
        for group in node.fences:
            # A paused rank can be stopped between a success and its record.
            is_paused = death.fault.kind == Kind.PAUSE
            time = group.last_entry_time if is_paused else group.longest_calls[-1][1]
            if group.status == Status.OK and (delay_s := get_delay_s(last_rank, time)) > 0:
                text = f"fence {group.round_index} succeeded {delay_s:.6f} s after the verdict"
                yield "P4.fenced_success", f"node {node.index}: {text}"


def check_losses(evidence: Evidence) -> Violations:
    if healthy_ranks := evidence.dead_ranks - evidence.death_by_rank.keys():
        yield "only_failed_lost", f"{format_ranks(healthy_ranks)} died without a fatal fault"
    for fault in evidence.faults:
        ranks = evidence.get_affected_ranks(fault)
        if fault.kind in (Kind.FREEZE, Kind.PAUSE) and ranks & healthy_ranks:
            text = f"paused for {fault.duration_s:.2f} s and died"
            yield "P5.death", f"{format_ranks(ranks & healthy_ranks)} {text}"
        if fault.must_be_fatal and not evidence.root_loss and ranks - evidence.dead_ranks:
            text = f"are not dead after a {fault.kind}"
            yield "P4.undetected", f"{format_ranks(ranks - evidence.dead_ranks)} {text}"
    unfinished_ranks = evidence.unfinished_ranks.keys() - evidence.dead_ranks
    if unfinished_ranks and not evidence.root_loss:
        yield "completion", f"{format_ranks(unfinished_ranks)} neither died nor finalized"


def check_report(evidence: Evidence) -> Violations:
    if not (report := evidence.report):
        if not evidence.root_loss:
            yield "report", "the launcher wrote no report"
        return
    statuses = {
        LOST_NODE_EXIT_STATUS if death.fault.nodes else KILLED_RANK_EXIT_STATUS
        for death in evidence.deaths
    }
    if evidence.root_loss:
        statuses.add(LOST_NODE_EXIT_STATUS)
    elif missing_ranks := evidence.dead_ranks - set(report["dead_ranks"]):
        yield "report", f"dead_ranks lacks {format_ranks(missing_ranks)}"
    if report["exit_status"] not in (statuses or {0}):
        yield "report", f"unexpected exit_status {report['exit_status']}: {report['reason']}"
    has_only_pauses = all(
        fault.kind in (Kind.FREEZE, Kind.PAUSE, Kind.DELAY) and not fault.may_be_fatal
        for fault in evidence.faults
    )
    if has_only_pauses and (resent_count := report["totals"]["resent_messages"]):
        yield "P5.resend", f"resent_messages is {resent_count} in a run with only pauses"
