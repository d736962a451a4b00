"""Locations of the programs under test."""

import os
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[3]
BUILD_DIRECTORY = Path(os.getenv("BANYAN_BUILD_DIRECTORY", PROJECT_DIRECTORY / "build")).resolve()
IS_SANITIZER_BUILD = BUILD_DIRECTORY.name in ("build-asan", "build-tsan")
IS_TSAN_BUILD = BUILD_DIRECTORY.name == "build-tsan"
BANYAN = BUILD_DIRECTORY / "bin" / "banyan"
BANYAN_BENCH = BUILD_DIRECTORY / "bin" / "banyan-bench"
