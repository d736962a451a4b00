"""Every release resumes the queue stores of all earlier ones."""

import re
import shutil
import subprocess
from pathlib import Path

from harness import BANYAN
from harness.paths import PROJECT_DIRECTORY

FIXTURES = Path(__file__).parents[1] / "fixtures"


def test_store_of_format_1_is_resumed(banyan, tmp_path):
    """The store has, in this order: a job that has failed, one that has a retry left and then exits
    with 11, two members that exit with their variable, a job with limits, and a dependent of the
    members. Never write it anew: add another fixture for a later format.
    """
    directory = shutil.copytree(FIXTURES / "format-1.queue", tmp_path / "tree.queue")
    directory.chmod(0o700)

    def run_command(subcommand, *arguments):
        command = [BANYAN, subcommand, "--tree", tmp_path / "tree", *arguments]
        return banyan.start_command(*command).wait_for_exit()

    run_command("start", "--resume", "--local-nodes", 2).assert_success()
    job_ids = (FIXTURES / "format-1.job-ids").read_text().split()
    statuses = [run_command("wait", job_id).exit_status for job_id in job_ids]
    assert statuses == [3, 11, 20, 21, 0, 125]
    run_command("stop").assert_success()


def test_schemas_conform_to_the_stored_format(tmp_path):
    stored_schema = FIXTURES / "format-1.fbs"
    schemas = sorted((PROJECT_DIRECTORY / "src/wire/schemas").glob("*.fbs"))
    subprocess.run(["flatc", "--conform", stored_schema, *schemas], cwd=tmp_path, check=True)

    # flatc accepts a missing table, but a record's type is the hash of that name.
    def find_names(path):
        return set(re.findall(r"^(?:table|struct|enum) (\w+)", path.read_text(), re.MULTILINE))

    assert find_names(stored_schema) <= set().union(*map(find_names, schemas))
