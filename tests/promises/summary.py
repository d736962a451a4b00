"""Reduces one machine's records to what the checks across ranks need, and stores the result."""

import itertools
import json
import lzma
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from rank_replay import RankReplay
from rank_sets import parse_ranges
from records import FROM_WATCHER, Event, RankHistory, Record, Status

MAX_VIOLATIONS_PER_CHECK = 20


class FenceGroup(NamedTuple):
    """The calls of one fence on one node that had the same result."""

    round_index: int
    participants: str
    flags: int
    status: int
    lost_ranks: str
    has_finalized: bool
    call_count: int
    last_entry_time: float
    first_return_time: float
    # (entry time, return time) of each call that no other call's interval contains.
    longest_calls: list[tuple[float, float]]


class View(NamedTuple):
    epoch: int
    dead_ranks: str
    first_time: float
    # When banyan_wait_for_failure had given every survivor of the node this epoch or a later one.
    last_time: float


class Sends(NamedTuple):
    source: int
    destination: int
    sent_count: int
    delivered_count: int
    # 0 between two survivors, for which no check needs it.
    last_delivered_send_time: float


class Receives(NamedTuple):
    destination: int
    source: int
    received_count: int
    # The send time of the last message, if the source is dead; otherwise 0.
    last_send_time: float


@dataclass
class NodeSummary:
    index: int
    ranks: list[int]
    # (rank, time of its last record) of each rank that did not finalize.
    unfinished_ranks: list[tuple[int, float]]
    final_epochs: list[int]
    get_count: int
    fences: list[FenceGroup]
    views: list[View]
    sends: list[Sends]
    receives: list[Receives]


@dataclass
class MachineSummary:
    started_ranks: list[int]
    # The distinct values of "job id, rank count, job map hash".
    job_identities: list[str]
    # The distinct job maps, as runs of (ranks per node, node count).
    job_maps: list[list[tuple[int, int]]]
    violations: list[tuple[str, str]]
    nodes: list[NodeSummary]


TABLE_TYPES: dict[str, Any] = {
    "fences": FenceGroup,
    "views": View,
    "sends": Sends,
    "receives": Receives,
}


def summarize_fences(replays: list[RankReplay]) -> list[FenceGroup]:
    pending = Record(Event.FENCE_RETURN, math.inf, Status.PENDING)
    calls_by_key = defaultdict(list)
    for replay in replays:
        for entry in replay.fence_entries:
            result = replay.fence_returns.get(entry.sequence, pending)
            key = (
                entry.sequence,
                entry.ranks,
                entry.flags,
                result.status,
                result.ranks,
                replay.has_finalized,
            )
            calls_by_key[key].append((entry.time, result.time))
    groups = []
    for key, calls in calls_by_key.items():
        calls.sort()
        longest_calls = calls[:1]
        for call in calls:
            if call[1] > longest_calls[-1][1]:
                longest_calls.append(call)
        if key[3] == Status.OK:
            del longest_calls[:-1]  # A success has no deadline.
        first_return_time = min(return_time for _, return_time in calls)
        groups.append(FenceGroup(*key, len(calls), calls[-1][0], first_return_time, longest_calls))
    return groups


def summarize_views(replays: list[RankReplay]) -> list[View]:
    first_times: dict[tuple[int, str], float] = {}
    for replay in replays:
        for view in replay.views:
            key = (view.value, view.ranks)
            first_times[key] = min(view.time, first_times.get(key, math.inf))
    notifications = [
        [view for view in replay.views if view.flags & FROM_WATCHER]
        for replay in replays
        if replay.has_finalized
    ]
    summaries = []
    for (epoch, dead_ranks), first_time in sorted(first_times.items()):
        times = (
            next((view.time for view in views if view.value >= epoch), math.inf)
            for views in notifications
        )
        summaries.append(View(epoch, dead_ranks, first_time, max(times, default=0)))
    return summaries


def summarize_node(index: int, replays: list[RankReplay]) -> NodeSummary:
    sends, receives = [], []
    for replay in replays:
        for peer, channel in sorted(replay.channels.items()):
            has_death = not replay.has_finalized or replay.find_notification_time(peer)
            time = channel.last_delivered_send_time if has_death else 0
            sends.append(
                Sends(replay.rank, peer, channel.sent_count, channel.delivered_count, time)
            )
        for peer, count in sorted(replay.received_counts.items()):
            time = (
                replay.last_received_send_times[peer] if replay.find_notification_time(peer) else 0
            )
            receives.append(Receives(replay.rank, peer, count, time))
    return NodeSummary(
        index=index,
        ranks=[replay.rank for replay in replays],
        unfinished_ranks=[
            (replay.rank, replay.last_time) for replay in replays if not replay.has_finalized
        ],
        final_epochs=sorted({replay.epoch for replay in replays if replay.has_finalized}),
        get_count=sum(replay.get_count for replay in replays),
        fences=summarize_fences(replays),
        views=summarize_views(replays),
        sends=sends,
        receives=receives,
    )


def encode_job_map(text: str) -> list[tuple[int, int]]:
    runs = itertools.groupby(map(len, parse_ranges(text)))
    return [(rank_count, len(list(nodes))) for rank_count, nodes in runs]


def summarize_machine(histories: Iterable[RankHistory]) -> MachineSummary:
    started_ranks, violations = [], []
    identities, job_maps = set(), set()
    violation_counts: Counter[str] = Counter()
    replays_by_node = defaultdict(list)
    for history in histories:
        replay = RankReplay(history)
        started_ranks.append(history.rank)
        for check, text in replay.violations:
            violation_counts[check] += 1
            if violation_counts[check] <= MAX_VIOLATIONS_PER_CHECK:
                violations.append((check, text))
        if init := replay.init:
            identities.add(f"job {history.job_id}, {init.sequence} ranks, hash {init.value:x}")
            job_maps.add(init.ranks)
            replays_by_node[init.peer].append(replay)
    nodes = [
        summarize_node(index, sorted(replays, key=lambda replay: replay.rank))
        for index, replays in sorted(replays_by_node.items())
    ]
    encoded_maps = [encode_job_map(text) for text in job_maps if text]
    return MachineSummary(
        sorted(started_ranks), sorted(identities), encoded_maps, violations, nodes
    )


def write_summary(summary: MachineSummary, path: Path) -> None:
    """Tables are stored by column, which compresses better."""
    nodes = [
        vars(node) | {name: list(zip(*getattr(node, name), strict=True)) for name in TABLE_TYPES}
        for node in summary.nodes
    ]
    text = json.dumps(vars(summary) | {"nodes": nodes}, separators=(",", ":"))
    path.write_bytes(lzma.compress(text.encode()))


def read_summary(path: Path) -> MachineSummary:
    fields = json.loads(lzma.decompress(path.read_bytes()))
    for node in fields["nodes"]:
        for name, row_type in TABLE_TYPES.items():
            node[name] = list(map(row_type._make, zip(*node[name], strict=True)))
    fields["nodes"] = [NodeSummary(**node) for node in fields["nodes"]]
    return MachineSummary(**fields)
