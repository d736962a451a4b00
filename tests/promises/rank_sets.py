"""Sets of ranks or nodes: text such as "0-3,8" in files, and integer bit masks in memory."""

import functools
import re
from collections.abc import Iterable


def format_ranges(ranges: Iterable[tuple[int, ...]]) -> str:
    """Each range is (first, count)."""
    return ",".join(
        str(first) if count == 1 else f"{first}-{first + count - 1}" for first, count in ranges
    )


def format_mask(mask: int) -> str:
    runs = re.finditer("1+", f"{mask:b}"[::-1])
    return format_ranges((run.start(), len(run[0])) for run in runs)


def parse_ranges(text: str) -> list[range]:
    bounds = (part.split("-") for part in text.split(",") if part)
    return [range(int(bound[0]), int(bound[-1]) + 1) for bound in bounds]


@functools.lru_cache(maxsize=4096)
def parse_mask(text: str) -> int:
    return unite_masks(make_range_mask(members) for members in parse_ranges(text))


def make_range_mask(members: range) -> int:
    return ((1 << len(members)) - 1) << members.start


def make_mask(members: Iterable[int]) -> int:
    return unite_masks(1 << member for member in members)


def unite_masks(masks: Iterable[int]) -> int:
    return functools.reduce(int.__or__, masks, 0)
