"""Calls of the C functions that report a message or an outcome only once.

Signals do not interrupt libbanyan, so Python runs a pending handler right after the C function has
consumed its result. If the handler raises, the call is kept, and a later one reports its result.
"""

import contextlib
import os
import select
from collections.abc import Callable
from ctypes import byref, string_at
from itertools import starmap
from threading import get_ident
from typing import TypeVar

from banyan import _native
from banyan._arguments import read_ranks
from banyan._errors import create_error
from banyan._native import OK_STATUS, RANKS_LOST_STATUS, library

_Result = TypeVar("_Result")
_interrupted_calls: list["Call"] = []  # oldest first


class _EventDescriptor:
    """Is readable while libbanyan's descriptor is, or an interrupted call has a result."""

    def __init__(self, library_descriptor: int) -> None:
        self._read_end, self._write_end = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self.epoll = select.epoll()
        self.epoll.register(library_descriptor, select.EPOLLIN)
        self.epoll.register(self._read_end, select.EPOLLIN)

    def update_state(self) -> None:
        """Repeats itself if another thread has changed the list meanwhile."""
        has_result = None
        while has_result != bool(_interrupted_calls):
            with contextlib.suppress(BlockingIOError):
                os.read(self._read_end, select.PIPE_BUF)
            has_result = bool(_interrupted_calls)
            if has_result:
                os.write(self._write_end, b"\0")


_event_descriptors: dict[int, _EventDescriptor] = {}  # by libbanyan's, of which there is one


def _update_event_descriptor() -> None:
    for descriptor in list(_event_descriptors.values()):
        descriptor.update_state()


def wrap_event_descriptor(library_descriptor: int) -> int:
    if library_descriptor not in _event_descriptors:
        _event_descriptors.setdefault(library_descriptor, _EventDescriptor(library_descriptor))
        _update_event_descriptor()
    return _event_descriptors[library_descriptor].epoll.fileno()


class Call:
    """The outputs of one call. `key` identifies the calls that may report its result."""

    def __init__(self, *key: object, keeps_success: bool = True) -> None:
        self.key = key
        self.message = _native.Message()
        self.rank_set = _native.RankSet()
        self.data = b""
        self.lost_ranks: frozenset[int] = frozenset()
        self._statuses: list[int] = []  # empty until the C function has returned
        self._keeps_success = keeps_success
        self._claims: dict[None, int] = {}  # the id of the thread that is resuming the call

    def claim_call(self) -> bool:
        """A thread that a handler has interrupted right after its claim can repeat it."""
        return self._claims.setdefault(None, get_ident()) == get_ident()

    def discard_call(self) -> None:
        if self in _interrupted_calls:
            _interrupted_calls.remove(self)
            _update_event_descriptor()

    def get_status(self) -> int:
        return self._statuses[0]

    def report_result(
        self,
        function: Callable[..., int],
        arguments: tuple[object, ...],
        get_result: Callable[[], _Result],
    ) -> _Result:
        """Calls `function`, unless the call was interrupted. get_result runs after any status."""
        try:
            if not self._statuses:
                # A handler could run before an assignment, but not inside extend.
                self._statuses.extend(starmap(function, [arguments]))
            self._copy_outputs()
            result = get_result()
            error = create_error(self.get_status(), self.lost_ranks)
            self.discard_call()
        except BaseException:
            is_kept = self._statuses == [RANKS_LOST_STATUS] or (
                self._statuses == [OK_STATUS] and self._keeps_success
            )
            if is_kept and self not in _interrupted_calls:
                # A resumed call was the oldest that matched.
                _interrupted_calls.insert(0 if self._claims else len(_interrupted_calls), self)
            self._claims.clear()
            _update_event_descriptor()
            raise
        if error is not None:
            raise error
        return result

    def _copy_outputs(self) -> None:
        if self.message.data:
            self.data = string_at(self.message.data, self.message.size)
            library.banyan_free_message(byref(self.message))
        if self.rank_set.range_count > 0:
            self.lost_ranks = read_ranks(self.rank_set)
            library.banyan_free_rank_set(byref(self.rank_set))


def take_interrupted_call(is_match: Callable[[Call], bool]) -> Call | None:
    """The call stays listed until it has reported its result."""
    for call in _interrupted_calls[:]:
        if is_match(call) and call.claim_call():
            return call
    return None


def resume_call(*key: object, keeps_success: bool = True) -> Call:
    """Returns the oldest interrupted call with this key, or else a new call."""
    return take_interrupted_call(lambda call: call.key == key) or Call(
        *key, keeps_success=keeps_success
    )
