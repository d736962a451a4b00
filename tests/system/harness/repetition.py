"""Repeat counts of tests that look for races."""

from harness.paths import IS_SANITIZER_BUILD


def scale_repeat_count(repeat_count: int) -> int:
    """A launch takes many times longer in the sanitizer builds, build-asan and build-tsan."""
    return repeat_count // 20 if IS_SANITIZER_BUILD else repeat_count
