"""Attached and queued jobs outlive a resident tree's root."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections import defaultdict

import psutil
import pytest
from harness import BANYAN, ResidentTree, wait_until

DAEMON_COUNT = 6
# Each rank numbers its lines on both streams, and stores their count in a file.
WRITER = """
import os, time
rank, index = os.environ["BANYAN_RANK"], 0
while not os.path.exists("release"):
    for descriptor in (1, 2):
        os.write(descriptor, f"{rank} {index} {'x' * (index % 997)}\\n".encode())
    index += 1
    time.sleep(0.002)
open(f"count.{rank}", "w").write(str(index))
"""
WAIT_FOR_RELEASE = "until [ -e release ]; do sleep 0.05; done"


@pytest.fixture
def tree(banyan, tmp_path):
    options = ["--local-nodes", DAEMON_COUNT, "--ppn", 1, "--radix", 2]
    with ResidentTree(banyan, tmp_path, *options) as started_tree:
        yield started_tree


def replace_root(tree, signal_number):
    """A stopped root resumes after its replacement, with whatever its sockets still hold."""
    root = tree.find_root()
    root.send_signal(signal_number)

    def has_new_root():
        result = tree.run_command("status", "--json")
        return result.exit_status == 0 and tree.find_root() != root

    wait_until(has_new_root, "the root is replaced")
    with contextlib.suppress(psutil.NoSuchProcess):
        root.resume()


def replace_root_three_times(tree):
    for signal_number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL):
        time.sleep(0.3)
        replace_root(tree, signal_number)


def assert_lines_arrived_once(text, directory):
    indexes = defaultdict(list)
    for line in text.splitlines():
        if not line.startswith("banyan: "):
            rank, index, padding = line.split(" ")
            assert padding == "x" * (int(index) % 997)
            indexes[int(rank)].append(int(index))
    for rank in range(DAEMON_COUNT):
        expected_count = int((directory / f"count.{rank}").read_text())
        is_complete = indexes[rank] == list(range(expected_count))
        assert is_complete, (
            f"rank {rank} wrote {expected_count} lines, {len(indexes[rank])} arrived"
        )


def test_output_arrives_exactly_once(tree):
    job = tree.start_command("run", sys.executable, "-c", WRITER)
    job.wait_for_output(" 0 \n", DAEMON_COUNT)
    replace_root_three_times(tree)
    size = len(job.read_stdout())
    wait_until(lambda: len(job.read_stdout()) > size, "output resumes")
    (tree.directory / "release").touch()
    result = job.wait_for_exit().assert_success()
    assert_lines_arrived_once(result.stdout, tree.directory)
    assert_lines_arrived_once(result.stderr, tree.directory)


@pytest.mark.parametrize("cause", ["stalled_reader", "stopped_launcher"])
def test_buffered_output_arrives_exactly_once(tree, cause):
    """Every buffer between the ranks and the reader is full when the root is lost."""
    script = 'echo >started.$BANYAN_RANK; exec seq -f "$BANYAN_RANK %.0f" 1000000'
    job = tree.start_command("run", "sh", "-c", script, stdout=subprocess.PIPE)
    wait_until(lambda: len(list(tree.directory.glob("started.*"))) == DAEMON_COUNT, "ranks start")
    if cause == "stopped_launcher":
        job.process.send_signal(signal.SIGSTOP)
    replace_root_three_times(tree)
    job.process.send_signal(signal.SIGCONT)
    output, _ = job.process.communicate(timeout=90)
    job.wait_for_exit().assert_success()
    counts = [0] * DAEMON_COUNT
    for line in output.splitlines():
        rank, number = map(int, line.split())
        counts[rank] += 1
        assert number == counts[rank]
    assert counts == [1_000_000] * DAEMON_COUNT


def test_input_arrives_exactly_once(tree):
    job = tree.start_command("run", "-n", 1, "cat", stdin=subprocess.PIPE, bufsize=0)
    is_stopping = threading.Event()
    lines = []

    def write_lines():
        with job.process.stdin as stdin:
            while not is_stopping.wait(0.002):
                lines.append(f"{len(lines)} {os.urandom(200).hex()}\n")
                stdin.write(lines[-1].encode())

    writer = threading.Thread(target=write_lines, daemon=True)
    writer.start()
    try:
        job.wait_for_output("\n")
        replace_root_three_times(tree)
    finally:
        is_stopping.set()
    is_complete = job.wait_for_exit().assert_success().stdout == "".join(lines)
    assert is_complete


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["crash", "freeze"])
def test_job_that_ends_without_a_root_keeps_its_output_and_status(tree, signal_number):
    script = f"echo ready; {WAIT_FOR_RELEASE}; echo done; exit 7"
    job = tree.start_command("run", "-n", 1, "sh", "-c", script)
    job.wait_for_output("ready")
    root = tree.find_root()
    root.suspend()
    (tree.directory / "release").touch()
    time.sleep(0.3)
    root.send_signal(signal_number)
    assert job.wait_for_exit().assert_failure(7, "rank 0").stdout == "ready\ndone\n"
    with contextlib.suppress(psutil.NoSuchProcess):
        root.resume()


@pytest.mark.parametrize(
    ("signal_number", "exit_status"), [(signal.SIGINT, -2), (signal.SIGKILL, -9)]
)
def test_launcher_that_ends_without_a_root_ends_its_job(tree, signal_number, exit_status):
    job = tree.start_command("run", "sh", "-c", "echo ready; exec sleep 600")
    job.wait_for_output("ready", DAEMON_COUNT)
    root = tree.find_root()
    root.suspend()
    job.process.send_signal(signal_number)
    root.kill()
    assert job.wait_for_exit().exit_status == exit_status
    wait_until(lambda: not job.find_processes(), "the ranks end", timeout_s=30)
    tree.run_command("run", "true").assert_success()


def test_queued_jobs_stay_queued_and_run_once_in_order(tree):
    tree.start_detached_job("sh", "-c", WAIT_FOR_RELEASE)
    jobs = []
    for index, options in enumerate([[], ["--detach"], [], ["--detach"]]):
        script = f"echo {index} $BANYAN_RANK >>order; echo job {index}"
        jobs.append(tree.start_command("run", *options, "sh", "-c", script))
        tree.wait_for_phases("running", *["queued"] * len(jobs))
    phases = {job["job_id"]: job["phase"] for job in tree.get_status()["jobs"]}
    replace_root_three_times(tree)
    assert {job["job_id"]: job["phase"] for job in tree.get_status()["jobs"]} == phases
    assert not (tree.directory / "order").exists()
    (tree.directory / "release").touch()
    outputs = [job.wait_for_exit().assert_success().stdout for job in jobs]
    assert outputs[::2] == [f"job {index}\n" * DAEMON_COUNT for index in (0, 2)]
    tree.run_command("wait", *(output.strip() for output in outputs[1::2])).assert_success()
    starts = [tuple(map(int, line.split())) for line in (tree.directory / "order").open()]
    assert sorted(starts) == [(index, rank) for index in range(4) for rank in range(DAEMON_COUNT)]
    assert starts == sorted(starts, key=lambda start: start[0])


@pytest.mark.parametrize(
    "submission",
    [
        pytest.param('"$0" run --tree tree -n 2 "$@" >>output.$$', id="attached"),
        pytest.param(
            'id=$("$0" run --tree tree --detach --output output.%j.%t -n 2 "$@");'
            '"$0" wait --tree tree $id',
            id="detached",
        ),
    ],
)
def test_jobs_submitted_during_replacements_run_exactly_once(banyan, tree, submission):
    """Four clients submit continuously, so that roots are lost in every phase of a job."""
    loop = (
        f"until [ -e release ]; do export NAME=$$.$((index += 1)); echo $NAME; {submission}; done"
    )
    program = ["sh", "-c", "echo $NAME $BANYAN_RANK | tee -a starts"]
    command = ["sh", "-ec", loop, BANYAN, *program]
    clients = [banyan.start_command(*command, cwd=tree.directory) for _ in range(4)]
    for _ in range(2):
        replace_root_three_times(tree)
    (tree.directory / "release").touch()
    names = "".join(client.wait_for_exit().assert_success().stdout for client in clients).split()
    expected_lines = sorted(f"{name} {rank}" for name in names for rank in range(2))
    assert sorted((tree.directory / "starts").read_text().splitlines()) == expected_lines
    output = "".join(path.read_text() for path in tree.directory.glob("output.*"))
    assert sorted(output.splitlines()) == expected_lines
    print(f"{len(names)} jobs")
