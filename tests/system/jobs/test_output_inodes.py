"""A run writes new inodes, and removes only what belongs to it alone."""

import os
import struct

import pytest
from harness import ResidentTree, wait_until


def test_open_file_of_an_earlier_run_does_not_reach_the_rerun(banyan, tmp_path):
    path = tmp_path / "log.0"
    with path.open("ab", buffering=0) as earlier_file:
        path.chmod(0o604)
        banyan.run_job("--output", "log.%t", "echo", "second", cwd=tmp_path).assert_success()
        earlier_file.write(b"first\n")
    assert path.read_text() == "second\n"
    assert path.stat().st_mode & 0o777 == 0o604


def test_all_nodes_write_the_new_inode_of_a_shared_file(banyan, tmp_path):
    path = tmp_path / "log"
    with ResidentTree(banyan, tmp_path, "--local-nodes", 6, "--ppn", 1) as tree:
        for _ in range(10):
            with path.open("ab", buffering=0) as earlier_file:
                job_id = tree.start_detached_job("-n", 6, "--output", "log", "echo", "second")
                tree.run_command("wait", job_id).assert_success()
                earlier_file.write(b"first\n")
            assert path.read_text() == "second\n" * 6


@pytest.mark.parametrize("error_pattern", ["./log.%t", "log.0", "link.%t"])
def test_two_names_of_one_file_lose_no_output(banyan, tmp_path, error_pattern):
    (tmp_path / "log.0").write_text("first\n")
    (tmp_path / "link.0").symlink_to("log.0")
    options = ["--output", "log.%t", "--error", error_pattern]
    banyan.run_job(*options, "sh", "-c", "echo out; echo error >&2", cwd=tmp_path).assert_success()
    assert sorted((tmp_path / "log.0").read_text().split()) == ["error", "out"]
    assert (tmp_path / "link.0").is_symlink()


def test_renamed_files_keep_their_output_with_few_descriptors(banyan, tmp_path):
    (tmp_path / "run").mkdir()
    options = ["-n", 8, "--output", "run/out.%t", "--error", "run/error.%t"]
    script = (
        '[ "$BANYAN_RANK" != 0 ] || mv run finished; until [ -e finished ]; do sleep 0.02; done; '
        "echo out; echo error >&2"
    )
    prefix = ["prlimit", "--nofile=200"]
    banyan.run_job(*options, "sh", "-c", script, prefix=prefix, cwd=tmp_path).assert_success()
    contents = [path.read_text() for path in sorted((tmp_path / "finished").iterdir())]
    assert contents == ["error\n"] * 8 + ["out\n"] * 8


def test_rerun_of_one_member_keeps_the_output_of_the_others(banyan, tmp_path):
    def run_members(pattern, *options):
        arguments = ["--members", 3, "-n", 3, "--output", pattern, *options, "echo", "{member}"]
        return banyan.run_job(*arguments, cwd=tmp_path)

    for pattern in ("shared", "own{member}"):
        for options in ([], [], ["--member-indexes", 1]):
            run_members(pattern, *options).assert_success()
    assert sorted((tmp_path / "shared").read_text().split()) == ["0", "1", "1", "2"]
    assert (tmp_path / "own1").read_text() == "1\n"
    run_members("rank%t", "--member-indexes", 1).assert_failure(2, "add {member}")


@pytest.mark.parametrize("removed_path", ["run", "run/log.0"])
def test_file_that_its_rank_removes_stays_removed(banyan, tmp_path, removed_path):
    (tmp_path / "run").mkdir()
    command = ["sh", "-c", f"rm -r {removed_path}; echo removed"]
    banyan.run_job("-n", 1, "--output", "run/log.%t", *command, cwd=tmp_path).assert_success()
    assert not (tmp_path / removed_path).exists()


ACCESS_ACL = "system.posix_acl_access"
# user::rw-, user:61292:r--, group::---, mask::r--, other::---
ACL_ENTRIES = [(1, 6, -1), (2, 4, 61292), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ACL_ENTRIES)


def test_replacement_has_only_the_acl_of_the_old_file(banyan, tmp_path):
    paths = [tmp_path / "log.0", tmp_path / "log.1"]
    for path in paths:
        path.touch(0o640)
    os.setxattr(paths[0], ACCESS_ACL, ACL)
    os.setxattr(tmp_path, "system.posix_acl_default", ACL)
    banyan.run_job("-n", 2, "--output", "log.%t", "true", cwd=tmp_path).assert_success()
    assert os.getxattr(paths[0], ACCESS_ACL) == ACL
    assert ACCESS_ACL not in os.listxattr(paths[1])
    assert paths[1].stat().st_mode & 0o777 == 0o640


@pytest.mark.parametrize("is_dependency_killed", [False, True])
def test_queued_job_truncates_its_file_only_at_its_start(banyan, tmp_path, is_dependency_killed):
    path = tmp_path / "log"
    path.write_text("earlier\n")
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, "--ppn", 1) as tree:
        job_id = tree.start_detached_job("sh", "-c", "until [ -e gate ]; do sleep 0.02; done")
        script = "test ! -s log && echo later && touch finished"
        job = tree.start_command("run", "--after", job_id, "--output", "log", "sh", "-c", script)
        wait_until(lambda: len(tree.list_jobs()) == 2, "the dependent job is queued")
        assert path.read_text() == "earlier\n"
        if is_dependency_killed:
            tree.run_command("kill", job_id).assert_success()
            assert job.wait_for_exit().exit_status == 125
        else:
            # The start does not depend on the launcher.
            job.find_launcher().suspend()
            (tmp_path / "gate").touch()
            wait_until((tmp_path / "finished").exists, "the dependent job has run")
            job.find_launcher().resume()
            job.wait_for_exit().assert_success()
    assert path.read_text() == ("earlier\n" if is_dependency_killed else "later\n")


def test_queued_job_writes_the_file_that_its_path_names_at_its_start(banyan, tmp_path):
    (tmp_path / "log").write_text("earlier\n")
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, "--ppn", 1) as tree:
        script = "until [ -e gate ]; do sleep 0.02; done; mv log archive"
        job_id = tree.start_detached_job("sh", "-c", script)
        script = "echo later; mv log renamed"
        job = tree.start_command("run", "--after", job_id, "--output", "log", "sh", "-c", script)
        wait_until(lambda: len(tree.list_jobs()) == 2, "the dependent job is queued")
        job.find_launcher().suspend()
        (tmp_path / "gate").touch()
        wait_until((tmp_path / "renamed").exists, "the dependent job has run")
        job.find_launcher().resume()
        job.wait_for_exit().assert_success()
    assert (tmp_path / "archive").read_text() == "earlier\n"
    assert (tmp_path / "renamed").read_text() == "later\n"
    assert not (tmp_path / "log").exists()


def test_queued_job_fails_if_its_output_directory_is_gone(banyan, tmp_path):
    (tmp_path / "run").mkdir()
    (tmp_path / "run/log").write_text("earlier\n")
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, "--ppn", 1) as tree:
        script = "until [ -e gate ]; do sleep 0.02; done; mv run archive"
        job_id = tree.start_detached_job("sh", "-c", script)
        job = tree.start_command("run", "--after", job_id, "--output", "run/log", "echo", "later")
        wait_until(lambda: len(tree.list_jobs()) == 2, "the dependent job is queued")
        (tmp_path / "gate").touch()
        result = job.wait_for_exit()
    assert result.exit_status == 125
    assert "cannot create the output file" in result.stderr
    assert (tmp_path / "archive/log").read_text() == "earlier\n"
