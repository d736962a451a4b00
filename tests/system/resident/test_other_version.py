"""`stop`, `wait` and `log` work on a tree of another release, and the other commands refuse it."""

import re
import subprocess
from pathlib import Path

import pytest
from harness import BANYAN, ResidentTree
from harness.paths import BUILD_DIRECTORY, PROJECT_DIRECTORY

OTHER_BANYAN = BUILD_DIRECTORY / "tests/programs/banyan_other_version"


@pytest.fixture
def tree(banyan, network, tmp_path):
    with ResidentTree(
        banyan, tmp_path, "--local-nodes", 2, prefix=network.launch_host.prefix
    ) as started:
        yield started


def test_other_commands_refuse_the_tree(banyan, network, tree):
    prefix = network.launch_host.prefix
    job_id = tree.start_detached_job("-n", 1, "sleep", 600)
    version = banyan.start_command(BANYAN, "--version").wait_for_exit().stdout.split()[1]
    for subcommand, arguments in [
        (["run"], ["true"]),
        (["status"], []),
        (["jobs"], []),
        (["kill"], [job_id]),
        (["kill"], ["--signal", "USR1", job_id]),
        (["nodes", "drain"], ["--node-indexes", 1]),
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


def test_stop_wait_and_log_work(banyan, network, tree):
    def run_other_command(subcommand, *arguments):
        command = [OTHER_BANYAN, subcommand, "--tree", tree.path, *arguments]
        return banyan.start_command(*command, prefix=network.launch_host.prefix).wait_for_exit()

    failed_job_id = tree.start_detached_job("-n", 1, "sh", "-c", "exit 3")
    running_job_id = tree.start_detached_job("-n", 1, "sleep", 600)
    run_other_command("wait", failed_job_id).assert_failure(3, "exited with status 3")
    result = run_other_command("log").assert_success()
    assert running_job_id in result.stdout
    assert result.stderr == ""
    run_other_command("stop").assert_success()
    assert not tree.path.exists()
    run_other_command("wait", running_job_id).assert_failure(143, "the tree was stopped")


def test_schemas_conform_to_the_stable_protocol(tmp_path):
    stable_schema = Path(__file__).with_name("stable_protocol.fbs")
    schemas = sorted((PROJECT_DIRECTORY / "src/wire/schemas").glob("*.fbs"))
    subprocess.run(["flatc", "--conform", stable_schema, *schemas], cwd=tmp_path, check=True)

    # flatc accepts a missing table, but a frame's type is the hash of that name.
    def find_names(path):
        return set(re.findall(r"^(?:table|struct) (\w+)", path.read_text(), re.MULTILINE))

    assert find_names(stable_schema) <= set().union(*map(find_names, schemas))
