"""The watchdog completes the %t files of a daemon that ends while its ranks write."""

import os
import sys
from pathlib import Path

import pytest
from harness import ResidentTree, wait_until

RANK_COUNT = 2
LINE_SIZE = 1000
# After each write, the rank records the count of its lines in shared memory.
COUNTING_RANK = f"""
import itertools, mmap, os, time
with open("count." + os.environ["BANYAN_RANK"], "r+b") as file:
    count = memoryview(mmap.mmap(file.fileno(), 8)).cast("Q")
for index in itertools.count():
    os.write(1, b"%{LINE_SIZE - 1}d\\n" % index)
    count[0] = index + 1
    if index > 5000:
        time.sleep(0.001)
"""


@pytest.mark.parametrize("fault", ["kill", "freeze", "kill_root"])
@pytest.mark.parametrize("option", ["--error=log.%t", "--error=error.%t", "--unbuffered"])
def test_file_has_each_written_line_once(banyan, tmp_path, fault, option):
    count_paths = [tmp_path / f"count.{rank}" for rank in range(RANK_COUNT)]
    for path in count_paths:
        path.write_bytes(bytes(8))

    def read_counts():
        return [int.from_bytes(path.read_bytes(), sys.byteorder) for path in count_paths]

    options = ["-n", RANK_COUNT, "--output", "log.%t", option]
    job = banyan.start_job(*options, sys.executable, "-c", COUNTING_RANK, cwd=tmp_path)
    daemon, root = job.find_daemon(0), job.find_root()
    wait_until(lambda: min(read_counts()) > 0, "the ranks write")
    if fault != "kill":
        daemon.suspend()

        def has_unwritten_lines():
            sizes = [(tmp_path / f"log.{rank}").stat().st_size for rank in range(RANK_COUNT)]
            return sum(read_counts()) * LINE_SIZE > sum(sizes)

        wait_until(has_unwritten_lines, "the files lag behind the ranks")
    if fault == "kill_root":
        root.kill()
        daemon.resume()
    else:
        daemon.kill()
    assert job.wait_for_exit().exit_status == 125
    wait_until(lambda: not job.find_processes(), "the watchdog exits")
    for rank, count in enumerate(read_counts()):
        indexes = list(map(int, (tmp_path / f"log.{rank}").read_bytes().split()))
        assert len(indexes) in {count, count + 1}
        assert indexes == list(range(len(indexes)))


def test_watchdog_keeps_no_file_of_a_finished_job(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, "--ppn", 2) as tree:
        script = "cut -d' ' -f4 /proc/$BANYAN_DAEMON_PID/stat"
        job_id = tree.start_detached_job("-n", 2, "--output", "log.%t", "sh", "-c", script)
        tree.run_command("wait", job_id).assert_success()
        descriptors = Path("/proc", (tmp_path / "log.0").read_text().strip(), "fd")

        def has_closed_streams():
            targets = [os.path.realpath(path) for path in descriptors.iterdir()]
            return not any("pipe:" in target or "/log." in target for target in targets)

        wait_until(has_closed_streams, "the watchdog closes the job's pipes and files")
