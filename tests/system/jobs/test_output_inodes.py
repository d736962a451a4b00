"""A run writes new inodes, and removes only what belongs to it alone."""

import pytest
from harness import ResidentTree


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
