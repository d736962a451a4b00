"""The ranks' stdout and stderr, with cooperative and uncooperative readers."""

import os
import random
import signal
import subprocess
import time

import pytest


def test_streams_are_separate_and_labelled(banyan):
    result = banyan.run_job("--local-nodes", 2, "-l", "sh", "-c", "echo out; echo error >&2")
    assert result.assert_success().get_sorted_lines() == ["0: out", "1: out"]
    assert sorted(result.stderr.splitlines()) == ["0: error", "1: error"]


@pytest.mark.parametrize(("options", "label"), [([], ""), (["-l"], "{}: ")], ids=["plain", "label"])
def test_line_with_a_pause_stays_whole(banyan, options, label):
    script = "printf first$BANYAN_RANK; sleep 0.3; echo second$BANYAN_RANK"
    result = banyan.run_job("--local-nodes", 2, "-n", 4, *options, "sh", "-c", script)
    expected_lines = [f"{label.format(rank)}first{rank}second{rank}" for rank in range(4)]
    assert result.assert_success().get_sorted_lines() == expected_lines


def test_megabyte_lines_stay_whole_when_both_streams_share_a_pipe(banyan):
    script = r"(head -c 1000000 /dev/zero | tr '\0' $BANYAN_RANK; echo) | tee /dev/stderr"
    arguments = ["--local-nodes", 2, "-n", 4, "-l", "sh", "-c", script]
    job = banyan.start_job(*arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    lines = job.process.communicate(timeout=60)[0].decode().splitlines()
    job.wait_for_exit().assert_success()
    summaries = [(line[:3], set(line[3:]), len(line)) for line in sorted(lines)]
    assert summaries == [(f"{rank}: ", {rank}, 1000003) for rank in "00112233"]


def test_last_line_without_a_newline(banyan):
    assert banyan.run_job("-n", 2, "-l", "printf", "end").get_sorted_lines() == ["0: end", "1: end"]
    assert banyan.run_job("-n", 2, "printf", "end").stdout == "endend"


def test_incomplete_line_of_a_single_rank_is_not_delayed(banyan):
    job = banyan.start_job("sh", "-c", "printf progress; exec sleep 600")
    job.wait_for_output("progress")
    job.process.terminate()
    assert job.wait_for_exit().stdout == "progress"


def test_binary_output_is_unchanged(banyan, tmp_path):
    data = random.randbytes(3 << 20) + bytes(20 << 20)
    (tmp_path / "data").write_bytes(data)
    result = banyan.run_job("-n", 2, "sh", "-c", "[ $BANYAN_RANK = 0 ] || cat data", cwd=tmp_path)
    assert os.fsencode(result.assert_success().stdout) == data


def test_each_ranks_lines_arrive_in_order_through_a_deep_tree(banyan):
    result = banyan.run_job("--local-nodes", 8, "--ppn", 2, "--radix", 2, "-l", "seq", 50000)
    numbers_by_rank = {}
    for line in result.assert_success().stdout.splitlines():
        rank, number = map(int, line.split(": "))
        numbers_by_rank.setdefault(rank, []).append(number)
    assert numbers_by_rank == {rank: list(range(1, 50001)) for rank in range(16)}


@pytest.mark.parametrize("is_blocking", [True, False])
def test_stdout_keeps_its_blocking_mode(banyan, is_blocking):
    read_end, write_end = os.pipe()
    os.set_blocking(write_end, is_blocking)
    with open(read_end, "rb") as reader, open(write_end, "wb") as writer:
        job = banyan.start_job("head", "-c", 2000000, "/dev/zero", stdout=writer)
        for _ in range(2):
            assert reader.read(1000000) == bytes(1000000)
            assert os.get_blocking(write_end) == is_blocking
        job.wait_for_exit().assert_success()


def test_reader_stalled_beyond_the_lease_loses_nothing(banyan):
    job = banyan.start_job("--local-nodes", 2, "seq", 2000000, stdout=subprocess.PIPE)
    time.sleep(10)
    assert job.process.communicate(timeout=60)[0].count(b"\n") == 4000000
    job.wait_for_exit().assert_success()


def test_failed_job_keeps_its_output_for_a_stalled_reader(banyan):
    job = banyan.start_job("sh", "-c", "seq 200000; exit 3", stdout=subprocess.PIPE)
    time.sleep(10)
    assert job.process.communicate(timeout=60)[0].count(b"\n") == 200000
    job.wait_for_exit().assert_failure(3)


@pytest.mark.parametrize("redirection", [{}, {"stderr": subprocess.STDOUT}], ids=["stdout", "both"])
def test_stalled_reader_keeps_memory_flat_and_sigint_working(banyan, redirection):
    job = banyan.start_job(
        "--local-nodes", 2, "-n", 4, "yes", stdout=subprocess.PIPE, **redirection
    )
    assert job.process.stdout.read(2) == b"y\n"
    memory_samples = []
    for _ in range(2):
        time.sleep(1.5)
        memory_samples.append(sum(process.memory_info().rss for process in job.find_processes()))
    assert memory_samples[1] - memory_samples[0] < 4 << 20
    job.process.send_signal(signal.SIGINT)
    result = job.wait_for_exit(timeout_s=10)
    assert result.exit_status == -signal.SIGINT
    assert redirection or "SIGINT" in result.stderr


def test_time_limit_applies_with_a_stalled_reader(banyan):
    result = banyan.run_job("--time-limit", "1s", "yes", stdout=subprocess.PIPE, timeout_s=10)
    assert result.exit_status == 124


def test_closed_pipe_ends_the_job(banyan):
    job = banyan.start_job("--local-nodes", 2, "yes", stdout=subprocess.PIPE)
    assert job.process.stdout.read(2) == b"y\n"
    job.process.stdout.close()
    job.wait_for_exit(timeout_s=10).assert_failure(128 + signal.SIGPIPE, "stdout")


def test_full_disk_is_a_failure(banyan):
    with open("/dev/full", "wb") as full_device:
        banyan.run_job("echo", stdout=full_device).assert_failure(125, "stdout", "No space left")


def test_launch_with_closed_standard_streams(banyan):
    prefix = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"]
    assert banyan.run_job("sh", "-c", "echo; echo >&2; exit 7", prefix=prefix).exit_status == 7
