"""Conversions between Python values and C arguments. ctypes alone would truncate silently."""

import math
from collections.abc import Callable, Iterable
from ctypes import byref

from banyan._errors import InvalidArgumentError, check_status
from banyan._native import RankRange, RankSet, library


def check_uint32(name: str, value: int) -> int:
    if not 0 <= value < 2**32:
        raise InvalidArgumentError(f"{name} must be an unsigned 32-bit integer, not {value}")
    return value


def encode_key(key: str) -> bytes:
    if "\0" in key:
        raise InvalidArgumentError(f"key {key!r} contains a null character")
    return key.encode()


def encode_timeout(timeout_s: float | None) -> int:
    if timeout_s is None or timeout_s < 0:
        return -1
    return math.ceil(min(timeout_s * 1000, 2**31 - 1))


def encode_ranks(ranks: Iterable[int] | None) -> RankSet | None:
    if ranks is None:
        return None
    ranges: list[RankRange] = []
    for rank in sorted(ranks):
        if ranges and ranges[-1].first + ranges[-1].count == rank:
            ranges[-1].count += 1
        else:
            ranges.append(RankRange(check_uint32("rank", rank), 1))
    return RankSet((RankRange * len(ranges))(*ranges), len(ranges))


def read_ranks(rank_set: RankSet) -> frozenset[int]:
    return frozenset(
        rank
        for entry in rank_set.ranges[: rank_set.range_count]
        for rank in range(entry.first, entry.first + entry.count)
    )


def take_ranks(rank_set: RankSet) -> frozenset[int]:
    """Converts and frees a set that the library allocated."""
    ranks = read_ranks(rank_set)
    library.banyan_free_rank_set(byref(rank_set))
    return ranks


def call_with_rank_set(function: Callable[..., int], *arguments: object) -> frozenset[int]:
    """Calls a function whose last parameter receives a rank set, and checks its status."""
    rank_set = RankSet()
    status = function(*arguments, byref(rank_set))
    ranks = take_ranks(rank_set)
    check_status(status, ranks)
    return ranks
