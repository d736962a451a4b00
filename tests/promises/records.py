"""Reads the record files that load/recorder.hpp describes."""

import enum
import fcntl
import struct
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


def parse_records(data: bytes) -> list[Record]:
    """Stops at a truncated or zeroed record, which a power loss can leave."""
    records = []
    offset = 0
    while offset + HEADER.size <= len(data):
        fields = HEADER.unpack_from(data, offset)
        event, status, flags, peer, sequence, range_count, time_us, value = fields
        ranges_offset = offset + HEADER.size
        offset = ranges_offset + range_count * RANGE.size
        if event == 0 or offset > len(data):
            break
        ranks = format_ranges(RANGE.iter_unpack(data[ranges_offset:offset])) if range_count else ""
        records.append(Record(event, time_us / 1e6, status, flags, peer, sequence, value, ranks))
    return records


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
