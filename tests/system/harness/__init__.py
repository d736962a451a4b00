"""Helpers for system tests. conftest.py exposes the stateful ones as fixtures."""

from harness.job import Job, Result
from harness.mock_ssh import MockSsh
from harness.network import Namespace, Network
from harness.paths import BANYAN, BANYAN_BENCH, BUILD_DIRECTORY, IS_SANITIZER_BUILD, IS_TSAN_BUILD
from harness.processes import read_variable, wait_for_idle_threads
from harness.repetition import scale_repeat_count
from harness.resident_tree import ResidentTree
from harness.runner import Runner
from harness.waiting import scale_timeout, wait_until

__all__ = [
    "BANYAN",
    "BANYAN_BENCH",
    "BUILD_DIRECTORY",
    "IS_SANITIZER_BUILD",
    "IS_TSAN_BUILD",
    "Job",
    "MockSsh",
    "Namespace",
    "Network",
    "ResidentTree",
    "Result",
    "Runner",
    "read_variable",
    "scale_repeat_count",
    "scale_timeout",
    "wait_for_idle_threads",
    "wait_until",
]
