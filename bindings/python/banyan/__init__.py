"""The API of libbanyan. Each function has the semantics of its C namesake in banyan.h.

A failure raises a BanyanError. `participants=None` means all ranks; `timeout_s=None`, or a negative
value, no timeout. A blocked call releases the GIL.

A signal handler runs when the blocked call has ended. If it raises, the call has still taken
effect: a repeated recv, wait, wait_fence, flush or finalize reports its result. Do not repeat a
send or a collective.
"""

import ctypes
import sys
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
from banyan._calls import Call, resume_call, take_interrupted_call, wrap_event_descriptor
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
_ANY_RANK = 2**32 - 1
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
    resume_call("finalize").report_result(library.banyan_finalize, (), lambda: None)
    failed_send = take_interrupted_call(
        lambda call: call.key[0] in ("flush", "wait") and call.get_status() != _native.OK_STATUS
    )
    if failed_send is not None:
        failed_send.discard_call()
        check_status(failed_send.get_status())


def get_job_info() -> JobInfo:
    info = _native.JobInfo()
    check_status(library.banyan_get_job_info(byref(info)))
    return JobInfo._make(getattr(info, name) for name in JobInfo._fields)


def get_node_index(rank: int) -> int:
    node_index = ctypes.c_uint32()
    check_status(library.banyan_get_node_index(check_uint32("rank", rank), byref(node_index)))
    return node_index.value


def abort(exit_code: int, message: str = "") -> None:
    """Flushes sys.stdout, ends the job and does not return."""
    try:
        sys.stdout.flush()
    finally:
        library.banyan_abort(exit_code, message.encode(errors="backslashreplace"))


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
    timeout_ms = encode_timeout(timeout_s)
    call = resume_call("wait", request)
    arguments = (request, timeout_ms, byref(call.rank_set))
    call.report_result(library.banyan_wait_fence, arguments, lambda: None)


def broadcast(data: bytes, root: int, participants: Iterable[int] | None = None) -> bytes:
    """Returns the data of `root`. All participants pass data of the same size in bytes."""
    data = memoryview(data).tobytes()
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
    call = Call("flush", keeps_success=False)  # flush reports the error of an interrupted call
    call.lost_ranks = frozenset([destination])
    arguments = (*_check_message(destination, data, tag), None)
    call.report_result(library.banyan_send, arguments, lambda: None)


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
    arguments = (request, encode_timeout(timeout_s))
    call = resume_call("wait", request)

    def release_buffer() -> None:
        # Any other status is no outcome: another thread's finalize may still send the data.
        if call.get_status() in (_native.OK_STATUS, _native.RANKS_LOST_STATUS):
            _send_buffers.pop(request, None)

    call.report_result(library.banyan_wait, arguments, release_buffer)


def flush(timeout_s: float | None = None) -> None:
    timeout_ms = encode_timeout(timeout_s)
    call = resume_call("flush", keeps_success=False)
    call.report_result(library.banyan_flush, (timeout_ms, byref(call.rank_set)), lambda: None)


def recv(source: int | None = None, timeout_s: float | None = None) -> Message:
    """Receives from `source`, or from any rank if it is None."""
    rank = _ANY_RANK if source is None else check_uint32("source", source)
    timeout_ms = encode_timeout(timeout_s)

    def is_match(call: Call) -> bool:
        if call.key[0] == "recv" and call.get_status() == _native.OK_STATUS:
            return rank in (_ANY_RANK, call.message.source)
        return call.key == ("recv", rank)

    call = take_interrupted_call(is_match) or Call("recv", rank)
    return call.report_result(
        library.banyan_recv,
        (rank, timeout_ms, byref(call.message)),
        lambda: Message(call.message.source, call.message.tag, call.data),
    )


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
    return wrap_event_descriptor(descriptor)
