"""Replays one rank's records, and applies the checks that need no other rank's."""

from collections import defaultdict
from dataclasses import dataclass, field

from rank_sets import format_mask, parse_mask, parse_ranges
from records import ANY_RANK, CORRUPT, HAS_REQUEST, Event, RankHistory, Record, Status

FALLIBLE_EVENTS = {Event.FENCE_RETURN, Event.SEND, Event.WAIT, Event.FLUSH, Event.RECEIVE}


@dataclass
class Channel:
    """The sends to one destination. The dictionaries map a sequence number to the send time."""

    sent_count: int = 0
    delivered_count: int = 0
    last_delivered_send_time: float = 0
    first_failed_sequence: int | None = None
    awaiting_wait: dict[int, float] = field(default_factory=dict)
    awaiting_flush: dict[int, float] = field(default_factory=dict)


class RankReplay:
    def __init__(self, history: RankHistory) -> None:
        self.rank = history.rank
        self.violations: list[tuple[str, str]] = []
        self.init: Record | None = None
        self.has_finalized = False
        self.last_time = max((record.time for record in history.records), default=0)
        self.fence_entries: list[Record] = []
        self.fence_returns: dict[int, Record] = {}
        self.views: list[Record] = []
        self.get_count = 0
        self.channels: dict[int, Channel] = defaultdict(Channel)
        self.received_counts: dict[int, int] = defaultdict(int)
        self.last_received_send_times: dict[int, float] = {}
        self.epoch = 0
        self._dead_mask = 0
        self._ended_sources: set[int] = set()

        for record in history.records:
            self._replay_record(record)
        self._check_channels()
        if history.is_running:
            self._add_violation("P1.stray", f"process {history.pid} is still running")

    def find_notification_time(self, rank: int) -> float | None:
        """Returns the time at which this rank first saw `rank` in the dead set."""
        if not self._dead_mask >> rank & 1:
            return None
        return next(view.time for view in self.views if parse_mask(view.ranks) >> rank & 1)

    def _add_violation(self, check: str, text: str) -> None:
        self.violations.append((check, f"rank {self.rank}: {text}"))

    def _replay_record(self, record: Record) -> None:
        if record.status == Status.DISCONNECTED:
            return  # The rank never finalizes, which is a violation unless its node failed.
        if record.status != Status.OK and record.event != Event.GET:
            self._check_error_status(record)
        match record.event:
            case Event.GET:
                self._replay_get(record)
            case Event.RECEIVE:
                self._replay_receive(record)
            case Event.SEND:
                self._replay_send(record)
            case Event.WAIT:
                send_time = self.channels[record.peer].awaiting_wait.pop(record.sequence)
                self._set_outcome(
                    record.peer, record.sequence, send_time, record.status == Status.OK
                )
            case Event.FLUSH:
                self._replay_flush(record)
            case Event.FENCE_ENTER:
                self.fence_entries.append(record)
            case Event.FENCE_RETURN:
                self.fence_returns[record.sequence] = record
                if alive_mask := parse_mask(record.ranks) & ~self._dead_mask:
                    text = f"fence {record.sequence} lost {format_mask(alive_mask)}"
                    self._add_violation("P2.lost_ranks", f"{text}, which the dead set lacks")
            case Event.VIEW:
                self._replay_view(record)
            case Event.INIT:
                self.init = record
            case Event.FINALIZE:
                self.has_finalized = True

    def _check_error_status(self, record: Record) -> None:
        if record.status == Status.RANKS_LOST and record.event in FALLIBLE_EVENTS:
            return
        if (record.event, record.status, record.peer) != (Event.RECEIVE, Status.TIMEOUT, ANY_RANK):
            text = f"{Event(record.event).name} returned {Status(record.status).name}"
            self._add_violation("api.status", text)

    def _replay_get(self, record: Record) -> None:
        self.get_count += 1
        if record.status != Status.OK:
            result = Status(record.status).name
        elif record.flags & CORRUPT:
            result = "wrong bytes"
        elif record.value < record.sequence:
            result = f"the value of round {record.value}"
        else:
            return
        text = f"get of rank {record.peer}'s put of round {record.sequence} returned {result}"
        self._add_violation("P2.get", text)

    def _replay_view(self, record: Record) -> None:
        dead_mask = parse_mask(record.ranks)
        if record.value < self.epoch or self._dead_mask & ~dead_mask:
            text = f"epoch {record.value} with dead set [{record.ranks}] follows epoch {self.epoch}"
            self._add_violation("P4.monotonic", text)
        self.epoch, self._dead_mask = record.value, dead_mask
        self.views.append(record)

    def _replay_receive(self, record: Record) -> None:
        source = record.peer
        if record.status != Status.OK:
            self._ended_sources.add(source)
            return
        text = f"message {record.sequence} from rank {source}"
        if record.sequence != self.received_counts[source]:
            self._add_violation("P3.order", f"{text}, expected {self.received_counts[source]}")
        if record.flags & CORRUPT:
            self._add_violation("P3.content", f"{text} has wrong bytes")
        if source in self._ended_sources:
            self._add_violation("P4.fenced_message", f"{text} follows that source's RANKS_LOST")
        self.received_counts[source] = record.sequence + 1
        self.last_received_send_times[source] = record.value / 1e6

    def _replay_send(self, record: Record) -> None:
        channel = self.channels[record.peer]
        channel.sent_count += 1
        send_time = record.value / 1e6
        if record.status != Status.OK:
            self._set_outcome(record.peer, record.sequence, send_time, is_delivered=False)
        elif record.flags & HAS_REQUEST:
            channel.awaiting_wait[record.sequence] = send_time
        else:
            channel.awaiting_flush[record.sequence] = send_time

    def _replay_flush(self, record: Record) -> None:
        """A flush determines the outcome of the last send to each destination."""
        failed = {rank for ranks in parse_ranges(record.ranks) for rank in ranks}
        flushed = {rank for rank, channel in self.channels.items() if channel.awaiting_flush}
        if failed - flushed or bool(failed) == (record.status == Status.OK):
            text = f"flush of {sorted(flushed)} returned {Status(record.status).name}"
            self._add_violation("P3.flush", f"{text} with failed destinations [{record.ranks}]")
        for destination in flushed:
            sends = self.channels[destination].awaiting_flush
            self._set_outcome(destination, *sends.popitem(), destination not in failed)
            sends.clear()

    def _set_outcome(
        self, destination: int, sequence: int, send_time: float, is_delivered: bool
    ) -> None:
        channel = self.channels[destination]
        if is_delivered:
            channel.delivered_count = max(channel.delivered_count, sequence + 1)
            channel.last_delivered_send_time = max(channel.last_delivered_send_time, send_time)
            return
        if channel.first_failed_sequence is None or sequence < channel.first_failed_sequence:
            channel.first_failed_sequence = sequence
        if not self._dead_mask >> destination & 1:
            text = f"send {sequence} to rank {destination} failed, but the dead set lacks that rank"
            self._add_violation("P3.spurious_failure", text)

    def _check_channels(self) -> None:
        for destination, channel in self.channels.items():
            text = f"send {channel.delivered_count - 1} to rank {destination} was delivered"
            failed_sequence = channel.first_failed_sequence
            if failed_sequence is not None and failed_sequence < channel.delivered_count:
                self._add_violation("P3.outcome_order", f"{text}, but {failed_sequence} failed")
            notification_time = self.find_notification_time(destination)
            if notification_time and channel.last_delivered_send_time > notification_time:
                self._add_violation("P3.acknowledgement", f"{text}, but began after its death")
