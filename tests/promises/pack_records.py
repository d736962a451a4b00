#!/usr/bin/python3
"""Packs one machine's record files into one small file for check_promises.py."""

import argparse
from pathlib import Path

from records import find_record_files, read_history
from summary import summarize_machine, write_summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the --directory of promise_load")
    parser.add_argument("output_file", type=Path, help="its name should end in .pack")
    parser.add_argument("--allow-empty", action="store_true", help="for a failed launch")
    arguments = parser.parse_args()
    paths = find_record_files(arguments.directory)
    if not paths and not arguments.allow_empty:
        parser.error(f"{arguments.directory} contains no record file")
    write_summary(summarize_machine(map(read_history, paths)), arguments.output_file)


if __name__ == "__main__":
    main()
