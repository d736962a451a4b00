#!/usr/bin/python3
"""Times the commands of a resident tree on a long queue, and on a long chain of dependencies.

It prints one JSON object per size, with each step's wall time and the root's CPU time, in seconds.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

Value = TypeVar("Value")
# Keeps a command line below the kernel's limit.
MAX_JOB_ARGUMENT_COUNT = 50_000
MAX_IDS_PER_OPTION = 5_000
MAX_MEMBER_COUNT = 16_384


class Benchmark:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.times: dict[str, list[float]] = {}
        self.root_pid = 0
        self.hosts = ["--local-nodes", options.nodes, "--ppn", 1]

    def run_command(self, command: str, *arguments: object, status: int = 0) -> list[str]:
        words = [self.options.banyan, command, "--tree", "tree", *arguments]
        result = subprocess.run(
            [str(word) for word in words],
            cwd=self.directory,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode != status:
            raise RuntimeError(f"{command} has status {result.returncode}: {result.stderr[-500:]}")
        return result.stdout.splitlines()

    def time_step(self, name: str, step: Callable[[], Value]) -> Value:
        start_time, start_cpu_time = time.monotonic(), self.get_root_cpu_time()
        value = step()
        wall_time = time.monotonic() - start_time
        cpu_time = max(self.get_root_cpu_time() - start_cpu_time, 0)
        self.times[name] = [round(wall_time, 3), round(cpu_time, 2)]
        return value

    def get_root_cpu_time(self) -> float:
        try:
            fields = Path(f"/proc/{self.root_pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            return 0
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def find_root(self) -> None:
        self.root_pid = json.loads(self.run_command("status", "--json")[0])["trees"][0]["root_pid"]

    def submit_jobs(self, *arguments: object) -> list[str]:
        return self.run_command("run", "--detach", "--no-wait", "--output", "none", *arguments)

    def submit_gate(self, name: str) -> str:
        """The job takes every slot until the file `name` exists, and exits with its content."""
        script = f"until [ -s {name} ]; do sleep 0.01; done; exit $(cat {name})"
        return self.submit_jobs("--retries", 9, "--priority", 9, "sh", "-c", script)[0]

    def time_resume(self) -> None:
        self.time_step("stop_keep_queue", lambda: self.run_command("stop", "--keep-queue"))
        self.time_step("resume", lambda: self.run_command("start", "--resume", *self.hosts))
        self.find_root()

    def submit_members(self, count: int) -> list[str]:
        job_ids = []
        for offset in range(0, count, MAX_MEMBER_COUNT):
            size = min(count - offset, MAX_MEMBER_COUNT)
            job_ids += self.submit_jobs(
                "--members", size, "-n", size, "--job-name", "member", "true"
            )
        return job_ids

    def time_queue(self, count: int) -> None:
        gate = self.submit_gate("never")
        members = self.time_step("submit", lambda: self.submit_members(count))
        self.time_step("submit_priority", lambda: self.submit_jobs("--priority", 1, "true"))
        dependencies = [
            f"--after={','.join(members[offset : offset + MAX_IDS_PER_OPTION])}"
            for offset in range(0, min(count, MAX_JOB_ARGUMENT_COUNT), MAX_IDS_PER_OPTION)
        ]
        self.time_step("submit_after_all", lambda: self.submit_jobs(*dependencies, "true"))
        self.time_step("status", lambda: self.run_command("status", "--json"))
        self.time_resume()
        self.run_command("kill", members[-1])
        job_ids = members[-MAX_JOB_ARGUMENT_COUNT:]
        self.time_step("wait_any", lambda: self.run_command("wait", "--any", *job_ids, status=143))
        self.time_step("kill_name", lambda: self.run_command("kill", "--name", "member"))
        self.run_command("kill", gate)
        self.time_step("wait_first", lambda: self.run_command("wait", members[0], status=143))

    def submit_chain(self, name: str, count: int) -> str:
        job_id = self.submit_gate(name)
        for _ in range(count):
            (job_id,) = self.submit_jobs("-n", 1, "--after", job_id, "true")
        return job_id

    def time_chain(self, count: int) -> None:
        job_id = self.time_step("submit", lambda: self.submit_chain("success", count))
        self.time_resume()
        (self.directory / "success").write_text("0")
        self.time_step("run", lambda: self.run_command("wait", job_id))
        job_id = self.submit_chain("failure", count)
        (self.directory / "failure").write_text("1")
        self.time_step("fail", lambda: self.run_command("wait", job_id, status=125))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--banyan", type=lambda text: Path(text).resolve(), default="build/bin/banyan"
    )
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--members", type=int, nargs="*", default=[160, 16_000])
    parser.add_argument("--chain", type=int, nargs="*", default=[50, 5_000])
    options = parser.parse_args()
    for kind, measure in (("members", Benchmark.time_queue), ("chain", Benchmark.time_chain)):
        for count in getattr(options, kind):
            with tempfile.TemporaryDirectory() as directory:
                benchmark = Benchmark(options, Path(directory))
                benchmark.run_command("start", *benchmark.hosts)
                try:
                    benchmark.find_root()
                    measure(benchmark, count)
                finally:
                    benchmark.run_command("stop")
                print(json.dumps({kind: count, **benchmark.times}), flush=True)


if __name__ == "__main__":
    main()
