"""PMIx calls across the jobs of one tree, with both clients."""

import pytest
from harness import BUILD_DIRECTORY, ResidentTree
from harness.mpi import CONDA_DIRECTORY

TIMEOUT_S = 120
PROGRAM = BUILD_DIRECTORY / "tests/programs/pmix_jobs"
LIBRARY_PATHS = {"4.2": "", "5.0": CONDA_DIRECTORY / "openmpi5/lib"}
with_each_client = pytest.mark.parametrize(
    ("client", "release"), [("auto", "4.2"), ("system", "4.2"), ("system", "5.0")]
)
with_own_client = pytest.mark.parametrize(("client", "release"), [("auto", "4.2")])


@pytest.fixture
def tree(banyan, mpi, tmp_path):
    options = mpi.make_runner_options()
    with ResidentTree(banyan, tmp_path, "--local-nodes=4", "--ppn=2", **options) as tree:
        yield tree


@pytest.fixture
def start_job(tree, client, release):
    """libpmix and the program leak memory."""
    variables = ("ASAN_OPTIONS=detect_leaks=0", f"LD_LIBRARY_PATH={LIBRARY_PATHS[release]}")

    def start(options, *arguments):
        command = ("env", *variables, PROGRAM, *arguments)
        return tree.start_command("run", f"--pmix-client={client}", *options, *command)

    return start


def count_passed_ranks(job):
    return job.wait_for_exit(TIMEOUT_S).assert_success().stdout.count("passed")


@with_each_client
def test_names(start_job):
    assert count_passed_ranks(start_job(["-n", 1], "names")) == 1


@with_each_client
def test_fenced_values_outlive_their_job(start_job, tmp_path):
    path = tmp_path / "ended"
    reader = start_job(["-n", 3], "values", "a", path)
    assert count_passed_ranks(start_job(["-n", 5], "values", "b", path)) == 5
    path.touch()
    assert count_passed_ranks(reader) == 3


@with_each_client
def test_spawned_job_knows_its_parent(start_job):
    assert count_passed_ranks(start_job(["-n", 1], "spawn")) == 3


@with_own_client
def test_connection_to_a_job_that_ends_fails(start_job):
    job = start_job(["-n", 2], "absent", "a")
    assert count_passed_ranks(start_job(["-n", 1], "absent", "b")) == 1
    job.wait_for_exit(TIMEOUT_S).assert_failure(1, "job", "which already ended")


@pytest.mark.parametrize(
    ("client", "release", "fault"),
    [("auto", "4.2", fault) for fault in ("rank", "node", "root")] + [("system", "5.0", "rank")],
)
def test_survivors_connect_again_after_a_death(tree, start_job, fault):
    jobs = []
    for side, nodes in (("a", "--ppn=2"), ("b", "--ppn=1")):
        jobs.append(start_job(["-n", 2, nodes, "--on-failure=tolerate"], "death", side))
        tree.wait_for_phases(*len(jobs) * ["running"], timeout_s=TIMEOUT_S)
    for job in jobs:
        job.wait_for_output("connected", count=2, timeout_s=TIMEOUT_S)
    rank = jobs[1].find_rank(1)
    if fault == "root":
        tree.find_root().kill()
    (rank.parent() if fault == "node" else rank).kill()
    assert [count_passed_ranks(job) for job in jobs] == [2, 1]
