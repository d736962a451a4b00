"""Commands refuse a tree of another release."""

import pytest
from harness import BANYAN, ResidentTree
from harness.paths import BUILD_DIRECTORY

OTHER_BANYAN = BUILD_DIRECTORY / "tests/programs/banyan_other_version"


@pytest.fixture
def tree(banyan, network, tmp_path):
    with ResidentTree(
        banyan, tmp_path, "--local-nodes", 2, prefix=network.launch_host.prefix
    ) as started:
        yield started


def test_every_command_refuses_the_tree(banyan, network, tree):
    prefix = network.launch_host.prefix
    job_id = tree.start_detached_job("-n", 1, "sleep", 600)
    version = banyan.start_command(BANYAN, "--version").wait_for_exit().stdout.split()[1]
    for subcommand, arguments in [
        (["run"], ["true"]),
        (["status"], []),
        (["jobs"], []),
        (["log"], []),
        (["wait"], [job_id]),
        (["kill"], [job_id]),
        (["kill"], ["--signal", "USR1", job_id]),
        (["nodes", "drain"], ["--node-indexes", 1]),
        (["stop"], []),
    ]:
        command = [OTHER_BANYAN, *subcommand, "--tree", tree.path, *arguments]
        result = banyan.start_command(*command, prefix=prefix).wait_for_exit()
        result.assert_failure(125, f"runs banyan {version}, but this is version 99.0.0")
        assert result.stdout == ""
    result = banyan.start_command(OTHER_BANYAN, "status", prefix=prefix).wait_for_exit()
    result.assert_failure(125, f"runs banyan {version}, but this is version 99.0.0")
    assert result.stdout == ""
    status = tree.get_status()
    assert ([job["phase"] for job in status["jobs"]], status["drained_nodes"]) == (["running"], [])
