"""Keywords, permissions and collisions of the files that a job writes, and errors of its input."""

import json
import os
import struct
import subprocess

import pytest
from harness import ResidentTree, wait_until

PRINT_BOTH = ("sh", "-c", "echo out; echo error >&2")


@pytest.mark.parametrize(
    ("options", "expected_stdout", "expected_stderr"),
    [
        ("--output all", "out\n", "error\n"),
        ("--output :raw", "out\n", "error\n"),
        ("--output TAG:raw", "0: out\n", "0: error\n"),
        ("--output none", "", ""),
        ("--error none", "out\n", ""),
        ("--output none --error all", "", "error\n"),
    ],
)
def test_keywords_name_no_file(banyan, tmp_path, options, expected_stdout, expected_stderr):
    directory = tmp_path / "empty"
    directory.mkdir()
    result = banyan.run_job(*options.split(), *PRINT_BOTH, cwd=directory).assert_success()
    assert (result.stdout, result.stderr) == (expected_stdout, expected_stderr)
    assert list(directory.iterdir()) == []


@pytest.mark.parametrize("value", ["timestamp", "tag,xml", "dir=logs:nocopy", "file=a/b", "0"])
def test_keywords_without_a_counterpart_are_refused(banyan, tmp_path, value):
    banyan.run_job("--output", value, "true", cwd=tmp_path).assert_failure(2, f"./{value}")


@pytest.mark.parametrize("name", ["./tag", "tag.log", "rank:1"])
def test_names_that_resemble_keywords_are_files(banyan, tmp_path, name):
    banyan.run_job("--output", name, "echo", "out", cwd=tmp_path).assert_success()
    assert (tmp_path / name).read_text() == "out\n"


@pytest.mark.parametrize(
    "options", ["--output f --report ./f", "--error f --trace link", "--report f --trace link"]
)
def test_report_or_trace_in_another_file_of_the_job_is_refused(banyan, tmp_path, options):
    (tmp_path / "link").symlink_to("f")
    result = banyan.run_job(*options.split(), "touch", "started", cwd=tmp_path)
    result.assert_failure(2, "is also the file of")
    assert not (tmp_path / "started").exists()


def test_report_does_not_overwrite_a_ranks_file(banyan, tmp_path):
    result = banyan.run_job("--output", "f%t", "--report", "f0", "echo", "out", cwd=tmp_path)
    result.assert_failure(125, "--report")
    assert (tmp_path / "f0").read_text() == "out\n"


def test_report_of_wait_does_not_overwrite_the_jobs_output(banyan, tmp_path):
    (tmp_path / "link").symlink_to("log")
    cases = [
        ("--output log", "log", "out\nerror\n"),
        ("--output log", "link", "out\nerror\n"),
        ("--error error[%%]", "./error[%]", "error\n"),
        ("--output rank(%n).%3t", "rank(0).000", "out\nerror\n"),
        ("", "banyan-{job_id}.0.out", "out\nerror\n"),
    ]
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        for options, name, expected_text in cases:
            job_id = tree.start_detached_job("-n", 1, *options.split(), *PRINT_BOTH)
            path = name.format(job_id=job_id)
            # The job may still run during the first wait, and has finished before the second.
            for _ in range(2):
                result = tree.run_command("wait", "--report", path, job_id)
                result.assert_failure(2, "is also the file of")
                assert sorted((tmp_path / path).read_text().split()) == sorted(
                    expected_text.split()
                )


def test_report_of_wait_replaces_another_file(banyan, tmp_path):
    (tmp_path / "log.json").write_text("x" * 100000)
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        job_id = tree.start_detached_job("--output", "log.%t", "true")
        tree.run_command("wait", "--report", "log.json", job_id).assert_success()
    assert json.loads((tmp_path / "log.json").read_text())["exit_status"] == 0


def test_no_option_overwrites_the_tree_file_or_its_event_log(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        job_id = tree.start_detached_job("true")
        for path in (tree.path, tmp_path / "tree.log"):
            wait_until(path.read_bytes, f"{path} has content")
            content = path.read_bytes()
            commands = [["wait", "--report", path.name, job_id]]
            for option in ("--output", "--error", "--report", "--trace", "--log"):
                commands.append(["run", option, path.name, "true"])
            commands.append(["run", "--detach", "--output", path.name, "true"])
            for command in commands:
                tree.run_command(*command).assert_failure(2, "would overwrite the tree")
            assert path.read_bytes().startswith(content)


@pytest.mark.parametrize("mode", ["w", "a"])
def test_files_that_are_the_launchers_stdout_follow_its_content(banyan, tmp_path, mode):
    with open(tmp_path / "log", mode) as log:
        print("earlier", file=log, flush=True)
        banyan.run_job("--output", "/dev/stdout", "echo", "first", stdout=log).assert_success()
        banyan.run_job("--report", "/dev/stdout", "echo", "second", stdout=log).assert_success()
    *lines, report = (tmp_path / "log").read_text().split("\n", 3)
    assert lines == ["earlier", "first", "second"]
    assert json.loads(report)["exit_status"] == 0


def test_read_error_on_stdin_is_a_failure(banyan, tmp_path):
    directory = os.open(tmp_path, os.O_RDONLY)
    result = banyan.run_job("wc", "-c", stdin=directory)
    os.close(directory)
    result.assert_failure(125, "stdin", "Is a directory")


def test_rank_files_get_the_default_acl_or_the_launchers_umask(banyan, tmp_path):
    def make_prefix(mask):
        return ["sh", "-c", f'umask {mask}; exec "$@"', "sh"]

    # u::rwx,g::rwx,o::---
    entries = [struct.pack("<HHi", tag, bits, -1) for tag, bits in ((1, 7), (4, 7), (32, 0))]
    (tmp_path / "project").mkdir()
    acl = struct.pack("<I", 2) + b"".join(entries)
    os.setxattr(tmp_path / "project", "system.posix_acl_default", acl)
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, prefix=make_prefix("077")) as tree:
        options = ["--output", "project/out%t", "--error", "error%t"]
        tree.run_command("run", *options, "true", prefix=make_prefix("022")).assert_success()
    assert (tmp_path / "project/out0").stat().st_mode & 0o777 == 0o660
    assert (tmp_path / "error0").stat().st_mode & 0o777 == 0o644


def test_detached_members_write_one_log_each(banyan, tmp_path):
    (tmp_path / "log0").write_text("of an earlier job\n")
    script = "printf {member}; sleep 0.1; echo; seq 100000; printf end >&2"
    options = ["--members", 2, "-n", 8, "--label", "--output", "log{member}"]
    with ResidentTree(banyan, tmp_path, "--local-nodes", 4, "--ppn", 2) as tree:
        job_ids = tree.start_detached_job(*options, "sh", "-c", script).split()
        tree.run_command("wait", *job_ids).assert_success()
    for member in range(2):
        texts_by_rank = {}
        for line in (tmp_path / f"log{member}").read_text().splitlines():
            rank, text = line.split(": ")
            texts_by_rank.setdefault(rank, []).append(text)
        assert sorted(texts_by_rank) == list("0123")
        for texts in texts_by_rank.values():
            texts.remove("end")
            assert texts == [str(member), *map(str, range(1, 100001))]


def test_blocked_log_of_a_detached_job_pauses_only_its_ranks(banyan, tmp_path):
    os.mkfifo(tmp_path / "log")
    reader = os.open(tmp_path / "log", os.O_RDONLY | os.O_NONBLOCK)
    os.set_blocking(reader, True)
    script = "seq 3000000; touch finished"
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree, open(reader, "rb") as log:
        job_id = tree.start_detached_job("-n", 1, "--output", "log", "sh", "-c", script)
        assert tree.run_command("run", "sh", "-c", "sleep 1; echo other").stdout == "other\n"
        assert not (tmp_path / "finished").exists()
        assert log.read().count(b"\n") == 3000000
        tree.run_command("wait", job_id).assert_success()


def test_detached_job_fails_if_its_log_cannot_be_written(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        job_id = tree.start_detached_job("--output", "/dev/full", "echo")
        tree.run_command("wait", job_id).assert_failure(125, "No space left")
        result = tree.run_command("run", "--detach", "--output", "/dev/stdout", "echo")
        result.assert_failure(2, "/dev/stdout")


def test_members_whose_file_names_collide_are_refused(banyan, tmp_path):
    options = ["--members", 12, "-n", 144, "--output", "log{member}%t"]
    banyan.run_job(*options, "true", cwd=tmp_path).assert_failure(2, "log110")


def test_rank_file_does_not_overwrite_another_trees_files(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        tree.run_command("run", "true").assert_success()
        for path in (tree.path, tmp_path / "tree.log"):
            wait_until(path.read_bytes, f"{path} has content")
            content = path.read_bytes()
            (tmp_path / f"{path.name}-link0").symlink_to(path)
            result = banyan.run_job("--output", f"{path.name}-link%t", "echo", cwd=tmp_path)
            result.assert_failure(125, "would overwrite the tree")
            assert path.read_bytes().startswith(content)


def test_rank_file_at_the_jobs_size_limit_ends_the_job(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        prefix = ["prlimit", "--fsize=100000:unlimited"]
        result = tree.run_command("run", "--output", "log.%t", "yes", prefix=prefix)
    result.assert_failure(125, "rank 0", "File too large")
    assert (tmp_path / "log.0").read_text() == "y\n" * 50000


def test_write_error_ends_a_detached_job(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        job_id = tree.start_detached_job("--output", "/dev/full", "yes")
        tree.run_command("wait", job_id).assert_failure(125, "No space left")


def test_read_error_on_stdin_precedes_the_failure_that_it_causes(banyan, tmp_path):
    directory = os.open(tmp_path, os.O_RDONLY)
    result = banyan.run_job("sh", "-c", "read line || exit 3", stdin=directory)
    os.close(directory)
    result.assert_failure(125, "stdin", "Is a directory")


def test_streams_of_a_single_rank_keep_their_order_in_one_pipe(banyan):
    script = "for i in $(seq 2000); do printf $i; echo; printf e$i >&2; echo >&2; done"
    job = banyan.start_job("sh", "-c", script, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    lines = job.process.communicate(timeout=60)[0].decode().splitlines()
    job.wait_for_exit().assert_success()
    assert lines == [f"{prefix}{index}" for index in range(1, 2001) for prefix in ("", "e")]
