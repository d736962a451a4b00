"""Attached jobs that the ranks of another job submit to the same tree."""

from harness import BANYAN, ResidentTree


def make_member_command(rank_count):
    script = "until [ -e trigger ]; do sleep 0.05; done; "
    return ["sh", "-c", script + f'"$0" run --tree tree -n {rank_count} true', BANYAN]


def test_child_passes_a_job_that_waits_for_the_slots_of_its_parent(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2, "--ppn", 2) as tree:
        parent_id = tree.start_detached_job("-n", 1, *make_member_command(3))
        large_id = tree.start_detached_job("--no-wait", "-n", 4, "true")
        (tmp_path / "trigger").touch()
        tree.run_command("wait", parent_id, large_id).assert_success()


def test_only_the_child_that_completes_a_deadlock_is_refused(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, "--ppn", 4) as tree:
        job = tree.start_command("run", "--members", 3, "-n", 3, *make_member_command(2))
        tree.wait_for_phases("running", "running", "running")
        (tmp_path / "trigger").touch()
        result = job.wait_for_exit()
        assert result.exit_status == 125
        assert result.stderr.count("the job can never start") == 1
        assert result.stderr.count("succeeded") == 2
