"""Stdin for all ranks, and for all members of an ensemble."""

import hashlib
import random
import socket
import subprocess

import pytest
from harness import BANYAN, ResidentTree

WAIT_FOR_TRIGGER = "until [ -e trigger ]; do sleep 0.05; done"


def write_input(directory, size_bytes):
    """Returns the line that md5sum prints for the file `input`."""
    data = random.Random(size_bytes).randbytes(size_bytes)
    (directory / "input").write_bytes(data)
    return f"{hashlib.md5(data).hexdigest()}  -"


def make_prefix(source):
    script = 'cat input | "$@"' if source == "pipe" else '"$@" <input'
    return ["sh", "-c", script, "sh"]


@pytest.mark.parametrize("size_bytes", [0, 3, 20_000_000])
def test_every_rank_reads_the_input(banyan, tmp_path, size_bytes):
    line = write_input(tmp_path, size_bytes)
    options = ["--stdin", "all", "--local-nodes", 10, "--ppn", 2]
    result = banyan.run_job(*options, "md5sum", prefix=make_prefix("pipe"), cwd=tmp_path)
    assert result.assert_success().get_sorted_lines() == [line] * 20


def test_srun_gives_the_input_to_all_ranks_by_default(banyan, tmp_path):
    line = write_input(tmp_path, 10)
    command = [BANYAN.with_name("srun.banyan"), "-n", 3, "md5sum"]
    job = banyan.start_command(*command, prefix=make_prefix("file"), cwd=tmp_path)
    assert job.wait_for_exit().assert_success().get_sorted_lines() == [line] * 3


@pytest.mark.parametrize(
    ("size_bytes", "late_command", "expected_status"),
    [(5_000_000, "md5sum", 0), (20_000_000, "true", 0), (20_000_000, "md5sum", 125)],
)
def test_idle_ranks_do_not_block_the_reader(
    banyan, tmp_path, size_bytes, late_command, expected_status
):
    line = write_input(tmp_path, size_bytes)
    script = (
        "case $BANYAN_RANK in 0) md5sum; touch trigger;; 1) ;; 2) exec <&-; "
        f"{WAIT_FOR_TRIGGER};; *) {WAIT_FOR_TRIGGER}; {late_command};; esac"
    )
    options = ["--stdin", "all", "--local-nodes", 4]
    result = banyan.run_job(*options, "sh", "-c", script, prefix=make_prefix("file"), cwd=tmp_path)
    assert result.exit_status == expected_status
    assert set(result.get_sorted_lines()) == {line}
    assert ("rank 3 lost part of its stdin" in result.stderr) == (expected_status != 0)


@pytest.mark.parametrize("source", ["file", "pipe"])
def test_queued_members_and_retries_read_the_input_from_its_start(banyan, tmp_path, source):
    line = write_input(tmp_path, 2_000_000)
    script = (
        '[ "{member}.$BANYAN_RETRY_COUNT" != 1.0 ] || { head -c 99 >/dev/null; exit 1; }; md5sum'
    )
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, "--ppn", 6) as tree:
        tree.start_detached_job("-n", 4, "sleep", 600)
        options = ["--members", 3, "-n", 6, "--stdin", "all", "--retries", 1]
        result = tree.run_command("run", *options, "sh", "-c", script, prefix=make_prefix(source))
    assert result.assert_success().get_sorted_lines() == [line] * 6


def test_input_of_all_ranks_survives_a_failover(banyan, tmp_path):
    line = write_input(tmp_path, 30_000_000)
    with ResidentTree(banyan, tmp_path, "--local-nodes", 4, "--ppn", 1) as tree:
        root = tree.find_root()
        options = ["-n", 4, "--stdin", "all"]
        job = tree.start_command("run", *options, "md5sum", stdin=subprocess.PIPE)
        data = (tmp_path / "input").read_bytes()
        with job.process.stdin as stdin:
            stdin.write(data[:10_000_000])
            root.kill()
            stdin.write(data[10_000_000:])
        assert job.wait_for_exit().assert_success().stdout.count(line) == 4


def test_detached_job_reports_that_it_gets_no_input(banyan, tmp_path):
    write_input(tmp_path, 10)
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        for value, has_warning in [("0", True), ("none", False)]:
            arguments = ["--detach", "--stdin", value, "true"]
            result = tree.run_command("run", *arguments, prefix=make_prefix("file"))
            assert ("stdin" in result.assert_success().stderr) == has_warning


def test_background_process_that_inherits_any_ranks_stdin_is_no_filter(banyan):
    options = ["-n", 3, "--stdin", "all", "--filter-timeout", 2]
    script = "setsid --fork sleep 600 >/dev/null 2>&1"
    job = banyan.start_job(*options, "sh", "-c", script, stdin=subprocess.PIPE)
    assert job.wait_for_exit(20).assert_success().stderr == ""


READ_AFTER_EXIT = "exec 3<&0; (while kill -0 $$ 2>/dev/null; do sleep 0.02; done; md5sum) <&3 &"


@pytest.mark.parametrize("source", ["file", "pipe"])
def test_descendants_read_a_redirected_input_after_their_ranks_exit(banyan, tmp_path, source):
    line = write_input(tmp_path, 3_000_000)
    options = ["--stdin", "all", "--local-nodes", 2, "--ppn", 2, "sh", "-c", READ_AFTER_EXIT]
    result = banyan.run_job(*options, prefix=make_prefix(source), cwd=tmp_path)
    assert result.assert_success().get_sorted_lines() == [line] * 4


def test_other_input_ends_with_its_rank(banyan):
    idle_end, input_end = socket.socketpair()
    with idle_end, input_end:
        job = banyan.start_job("-n", 1, "sh", "-c", READ_AFTER_EXIT, stdin=input_end)
        assert job.wait_for_exit(20).assert_success().stdout == f"{hashlib.md5().hexdigest()}  -\n"
