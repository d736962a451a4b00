"""Repeat counts of tests that look for races."""

from harness.paths import BUILD_DIRECTORY


def scale_repeat_count(repeat_count: int) -> int:
    """A launch takes many times longer in the sanitizer builds, build-asan and build-tsan."""
    return repeat_count // 20 if BUILD_DIRECTORY.name.endswith("san") else repeat_count
