#!/usr/bin/env python3
"""Times `banyan nodes add` on a local resident tree, in which one node after another is killed and
replaced, and prints the memory of the root and of a daemon that stays."""

import argparse
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

SAMPLE_COUNT = 5


def read_private_kib(pid: int) -> int:
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("Private_Dirty"))


class Tree:
    def __init__(self, banyan: str, path: Path) -> None:
        self._banyan = banyan
        self._path = path

    def run_command(self, subcommand: str, *arguments: object) -> str:
        command = [self._banyan, *subcommand.split(), "--tree", str(self._path)]
        command += map(str, arguments)
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json"))["trees"][0]

    def list_daemon_pids(self) -> list[int]:
        """In node order."""
        script = "echo $BANYAN_RANK $BANYAN_DAEMON_PID"
        lines = self.run_command("run", "--ppn", 1, "sh", "-c", script).splitlines()
        return [pid for _, pid in sorted(tuple(map(int, line.split())) for line in lines)]


def replace_nodes(tree: Tree, join_count: int, batch_size: int) -> None:
    root_pid = tree.get_status()["root_pid"]
    stable_pid, *pids = tree.list_daemon_pids()
    durations_ms = []
    for index in range(1, join_count + 1):
        if len(pids) < batch_size:
            pids = tree.list_daemon_pids()[1:]
        for _ in range(batch_size):
            os.kill(pids.pop(0), signal.SIGKILL)
        while len(tree.get_status()["dead_nodes"]) < batch_size:
            time.sleep(0.01)
        start_time = time.monotonic()
        tree.run_command("nodes add", "localhost")
        durations_ms.append(1000 * (time.monotonic() - start_time))
        if index % max(join_count // SAMPLE_COUNT, 1) == 0:
            print(
                f"{index * batch_size} nodes: root {read_private_kib(root_pid)} KiB, "
                f"node 0 {read_private_kib(stable_pid)} KiB",
                flush=True,
            )
    print(f"nodes add: median {statistics.median(durations_ms):.0f} ms, ", end="")
    print(f"maximum {max(durations_ms):.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--banyan", default=str(Path(__file__).parents[1] / "build/bin/banyan"))
    parser.add_argument("--local-nodes", type=int, default=20)
    parser.add_argument("--join-count", type=int, default=100)
    parser.add_argument("--batch-size", type=int, default=1, help="nodes per join; below half")
    parser.add_argument("--tree", type=Path, help="a new tree file, whose event log then remains")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        tree = Tree(options.banyan, options.tree or Path(directory) / "tree")
        tree.run_command("start", "--local-nodes", options.local_nodes)
        try:
            replace_nodes(tree, options.join_count, options.batch_size)
        finally:
            tree.run_command("stop")


if __name__ == "__main__":
    main()
