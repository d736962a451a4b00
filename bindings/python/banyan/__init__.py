"""The API of libbanyan. Each function has the semantics of its C namesake in banyan.h.

A failure raises a BanyanError. `participants=None` means all ranks; `timeout_s=None`, no timeout.
A blocked call releases the GIL.
"""

import ctypes
from array import array
from collections.abc import Iterable
from ctypes import byref
from enum import IntEnum
from typing import NamedTuple, NewType, TypeVar

from banyan import _native
from banyan._arguments import (
    call_with_rank_set,
    check_uint32,
    encode_key,
    encode_ranks,
    encode_timeout,
    take_ranks,
)
from banyan._errors import BanyanError as BanyanError
from banyan._errors import DisconnectedError as DisconnectedError
from banyan._errors import InvalidArgumentError as InvalidArgumentError
from banyan._errors import LimitExceededError as LimitExceededError
from banyan._errors import NotFoundError as NotFoundError
from banyan._errors import RanksLostError as RanksLostError
from banyan._errors import TimedOutError as TimedOutError
from banyan._errors import check_status
from banyan._native import library

Request = NewType("Request", int)
_Number = TypeVar("_Number", int, float)
# From array type codes to banyan_datatype_t.
_DATATYPES = {"i": 0, "I": 1, "l": 2, "q": 2, "L": 3, "Q": 3, "f": 4, "d": 5}
# By request: the data that libbanyan may still read.
_send_buffers: dict[object, bytes] = {}


class Operation(IntEnum):
    SUM = 0
    MIN = 1
    MAX = 2
    BITWISE_AND = 3


class JobInfo(NamedTuple):
    rank: int
    rank_count: int
    local_rank: int
    local_rank_count: int
    node_index: int
    node_count: int
    job_map_hash: int


class Message(NamedTuple):
    source: int
    tag: int
    data: bytes


class DeadRanks(NamedTuple):
    ranks: frozenset[int]
    epoch: int


def init() -> JobInfo:
    check_status(library.banyan_init())
    return get_job_info()


def finalize() -> None:
    check_status(library.banyan_finalize())


def get_job_info() -> JobInfo:
    info = _native.JobInfo()
    check_status(library.banyan_get_job_info(byref(info)))
    return JobInfo._make(getattr(info, name) for name in JobInfo._fields)


def get_node_index(rank: int) -> int:
    node_index = ctypes.c_uint32()
    check_status(library.banyan_get_node_index(check_uint32("rank", rank), byref(node_index)))
    return node_index.value


def abort(exit_code: int, message: str = "") -> None:
    """Ends the job and does not return."""
    library.banyan_abort(exit_code, message.encode())


def put(key: str, value: bytes) -> None:
    check_status(library.banyan_put(encode_key(key), value, len(value)))


def get(rank: int, key: str) -> bytes:
    value, size = ctypes.c_void_p(), ctypes.c_size_t()
    check_status(
        library.banyan_get(check_uint32("rank", rank), encode_key(key), byref(value), byref(size))
    )
    return ctypes.string_at(value, size.value)


def prefetch(ranks: Iterable[int] | None = None) -> None:
    """A hint that the caller will get the values of `ranks`, by default of all."""
    check_status(library.banyan_prefetch(encode_ranks(ranks)))


def fence(participants: Iterable[int] | None = None) -> None:
    call_with_rank_set(library.banyan_fence, encode_ranks(participants))


def ifence(participants: Iterable[int] | None = None) -> Request:
    request = ctypes.c_uint64()
    check_status(library.banyan_ifence(encode_ranks(participants), byref(request)))
    return Request(request.value)


def wait_fence(request: Request, timeout_s: float | None = None) -> None:
    call_with_rank_set(library.banyan_wait_fence, request, encode_timeout(timeout_s))


def broadcast(data: bytes, root: int, participants: Iterable[int] | None = None) -> bytes:
    """Returns the data of `root`. All participants pass data of the same length."""
    buffer = (ctypes.c_char * len(data)).from_buffer_copy(data)
    call_with_rank_set(
        library.banyan_broadcast,
        encode_ranks(participants),
        check_uint32("root", root),
        buffer,
        len(data),
    )
    return bytes(buffer)


def allreduce(
    values: "array[_Number]", operation: Operation, participants: Iterable[int] | None = None
) -> "array[_Number]":
    if values.typecode not in _DATATYPES:
        raise InvalidArgumentError(
            f"type code {values.typecode!r} is not one of {''.join(_DATATYPES)}"
        )
    result = values[:]
    address, count = result.buffer_info()
    call_with_rank_set(
        library.banyan_allreduce,
        encode_ranks(participants),
        address,
        address,
        count,
        _DATATYPES[values.typecode],
        operation,
    )
    return result


def shrink(participants: Iterable[int] | None = None) -> frozenset[int]:
    return call_with_rank_set(library.banyan_shrink, encode_ranks(participants))


def _check_message(destination: int, data: bytes, tag: int) -> tuple[int, int, bytes, int]:
    return check_uint32("destination", destination), check_uint32("tag", tag), data, len(data)


def send(destination: int, data: bytes, tag: int = 0) -> None:
    """Queues a message. flush and finalize report a failed delivery."""
    check_status(library.banyan_send(*_check_message(destination, data, tag), None))


def isend(destination: int, data: bytes, tag: int = 0) -> Request:
    """Never blocks. Keeps a reference to `data` until wait has reported the outcome."""
    request = ctypes.c_uint64()
    arguments = _check_message(destination, data, tag)
    # The reference exists before the call, because a signal handler may raise right after it.
    key = object()
    _send_buffers[key] = data
    status = library.banyan_isend(*arguments, byref(request))
    if status == 0:
        _send_buffers[request.value] = data
    del _send_buffers[key]
    check_status(status)
    return Request(request.value)


def wait(request: Request, timeout_s: float | None = None) -> None:
    status = library.banyan_wait(request, encode_timeout(timeout_s))
    if status != _native.TIMEOUT_STATUS:
        _send_buffers.pop(request, None)
    check_status(status)


def flush(timeout_s: float | None = None) -> None:
    call_with_rank_set(library.banyan_flush, encode_timeout(timeout_s))


def recv(source: int | None = None, timeout_s: float | None = None) -> Message:
    """Receives from `source`, or from any rank if it is None."""
    message = _native.Message()
    source = 2**32 - 1 if source is None else check_uint32("source", source)
    check_status(library.banyan_recv(source, encode_timeout(timeout_s), byref(message)))
    result = Message(message.source, message.tag, ctypes.string_at(message.data, message.size))
    library.banyan_free_message(byref(message))
    return result


def get_dead_ranks() -> DeadRanks:
    ranks, epoch = _native.RankSet(), ctypes.c_uint64()
    check_status(library.banyan_get_dead_ranks(byref(ranks), byref(epoch)))
    return DeadRanks(take_ranks(ranks), epoch.value)


def wait_for_failure(known_epoch: int, timeout_s: float | None = None) -> None:
    check_status(library.banyan_wait_for_failure(known_epoch, encode_timeout(timeout_s)))


def get_event_fd() -> int:
    descriptor: int = library.banyan_get_event_fd()
    if descriptor < 0:
        raise BanyanError("banyan_get_event_fd failed")
    return descriptor
