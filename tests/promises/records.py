"""Reads the record files that load/recorder.hpp describes."""

import enum
import fcntl
import functools
import struct
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from rank_sets import format_ranges

HEADER = struct.Struct("=BBHIIIQQ")
RANGE = struct.Struct("=II")
ANY_RANK = 2**32 - 1
SUBSET, LARGE, HAS_REQUEST, CORRUPT, FROM_WATCHER, WIREUP = 1, 2, 4, 8, 16, 32


class Event(enum.IntEnum):
    INIT = 1
    PUT = 2
    FENCE_ENTER = 3
    FENCE_RETURN = 4
    GET = 5
    SEND = 6
    WAIT = 7
    FLUSH = 8
    RECEIVE = 9
    VIEW = 10
    FINALIZE = 11
    DISCONNECTED = 12


class Status(enum.IntEnum):
    PENDING = -1  # The call did not return.
    OK = 0
    RANKS_LOST = 1
    NOT_FOUND = 2
    TIMEOUT = 3
    DISCONNECTED = 4
    INVALID_ARGUMENT = 5
    LIMIT_EXCEEDED = 6


class Record(NamedTuple):
    event: int
    time: float
    status: int = Status.OK
    flags: int = 0
    peer: int = 0
    sequence: int = 0
    value: int = 0
    ranks: str = ""


@dataclass
class RankHistory:
    job_id: str
    rank: int
    pid: int
    records: list[Record]
    is_running: bool = False


@functools.lru_cache(maxsize=1024)  # Most ranks record the same sets.
def decode_ranges(data: bytes) -> str:
    return format_ranges(RANGE.iter_unpack(data))


def iterate_records(data: bytes) -> Iterator[tuple[Record, int]]:
    """Yields each record with its end offset, up to a truncated or zeroed one."""
    offset = 0
    while offset + HEADER.size <= len(data):
        fields = HEADER.unpack_from(data, offset)
        event, status, flags, peer, sequence, range_count, time_us, value = fields
        ranges_offset = offset + HEADER.size
        offset = ranges_offset + range_count * RANGE.size
        if event == 0 or offset > len(data):
            break
        ranks = decode_ranges(data[ranges_offset:offset])
        yield Record(event, time_us / 1e6, status, flags, peer, sequence, value, ranks), offset


def parse_records(data: bytes) -> list[Record]:
    """Stops at a truncated or zeroed record, which a power loss can leave."""
    return [record for record, _ in iterate_records(data)]


class RecordFollower:
    """Reads the file of a running rank. Each record is parsed once, so polling is cheap."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._offset = 0
        self._records: defaultdict[int, list[Record]] = defaultdict(list)

    def find_records(self, event: Event) -> list[Record]:
        with self._path.open("rb", buffering=0) as file:
            start_offset = file.seek(self._offset)
            for record, end_offset in iterate_records(file.readall()):
                self._records[record.event].append(record)
                self._offset = start_offset + end_offset
        return self._records[event].copy()


def read_history(path: Path) -> RankHistory:
    job_id, rank, pid = path.stem.rsplit(".", 2)
    with path.open("rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            is_running = False
        except BlockingIOError:
            is_running = True
        return RankHistory(job_id, int(rank), int(pid), parse_records(file.read()), is_running)


def find_record_files(directory: Path) -> list[Path]:
    return sorted(directory.glob("*.records"))
