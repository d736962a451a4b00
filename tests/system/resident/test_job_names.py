"""A job's name is the user's text."""

from harness import ResidentTree


def test_tables_have_no_control_characters(banyan, tmp_path):
    name = "a\nb\x1b[2J\x9bc é"
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        tree.run_command("run", "--job-name", name, "true").assert_success()
        for subcommand in ("jobs", "log"):
            assert "a b [2J c é" in tree.run_command(subcommand).assert_success().stdout
        assert tree.list_jobs()[0]["name"] == name
