#!/usr/bin/python3
"""Runs clang-tidy on one source file, unless it has passed with the same inputs before."""

import hashlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = Path(os.getenv("XDG_CACHE_HOME", Path.home() / ".cache")) / "banyan/clang-tidy"
COMMAND = ("clang-tidy-22", "-p", "build", "--quiet", "--extra-arg=-fno-caret-diagnostics")


def list_included_files(entry: dict[str, str]) -> list[Path]:
    arguments = ["clang++-22", *shlex.split(entry["command"])[1:], "-w"]
    output_index = arguments.index("-o")
    del arguments[output_index : output_index + 2]
    rule = subprocess.check_output([*arguments, "-M"], cwd=entry["directory"], text=True)
    return [Path(entry["directory"], name) for name in shlex.split(re.sub(r"\\\n", "", rule))[1:]]


def compute_cache_key(source: Path) -> str | None:
    """Returns None for a file that the build does not compile. Checkouts share keys."""
    entries = json.loads((PROJECT_DIRECTORY / "build/compile_commands.json").read_text())
    entries = [entry for entry in entries if Path(entry["file"]) == source]
    if not entries:
        return None
    executable = Path(shutil.which(COMMAND[0]) or COMMAND[0]).stat()
    digest = hashlib.sha256(f"{COMMAND} {executable.st_size} {executable.st_mtime}".encode())
    paths = [path for parent in source.parents if (path := parent / ".clang-tidy").exists()]
    for entry in entries:
        digest.update(entry["command"].replace(str(PROJECT_DIRECTORY), "").encode())
        paths += list_included_files(entry)
    for path in paths:
        digest.update(hashlib.sha256(path.read_bytes()).digest())
    return digest.hexdigest()


def main() -> int:
    source = Path(sys.argv[1]).resolve()
    key = compute_cache_key(source)
    if key and (CACHE_DIRECTORY / key).exists():
        return 0
    exit_status = subprocess.call([*COMMAND, source], cwd=PROJECT_DIRECTORY)
    if key and exit_status == 0:
        CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
        (CACHE_DIRECTORY / key).touch()
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
