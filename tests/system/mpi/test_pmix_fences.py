"""PMIx fences with dead, late and repeated callers, for clients of each supported release."""

import subprocess

import pytest
from harness.mpi import CONDA_DIRECTORY, compile_program

# Open MPI 4.1 has its PMIx 3.2 in a plugin.
LIBRARIES = {"openmpi4": "openmpi/mca_pmix_pmix3x.so", "openmpi5": "libpmix.so"}
with_any_node_count = pytest.mark.parametrize("node_count", [1, 2])
# The library of the program, and --pmix-client.
CLIENTS = [f"{name}-{option}" for name in ("system", "openmpi5") for option in ("auto", "system")]
with_release_4_or_later = pytest.mark.parametrize("build", CLIENTS, indirect=True)


def get_pmix_options(kind):
    return subprocess.check_output(["pkg-config", kind, "pmix"], text=True).split()


@pytest.fixture(scope="session", params=[*CLIENTS, "openmpi4-auto"])
def build(request, tmp_path_factory):
    """Returns the value of --pmix-client, and the program."""
    name, pmix_client = request.param.split("-")
    if name == "system":
        options = get_pmix_options("--libs")
    else:
        directory = CONDA_DIRECTORY / name / "lib"
        library = directory / LIBRARIES[name]
        options = [library, f"-Wl,-rpath,{library.parent}:{directory},--allow-shlib-undefined"]
    options += get_pmix_options("--cflags")
    directory = tmp_path_factory.mktemp("pmix")
    return pmix_client, compile_program("cc", "pmix_fences.c", directory, *options)


@pytest.fixture
def client(build, mpi):
    mpi.pmix_client, program = build
    return program


@pytest.fixture
def run_job(mpi, tmp_path):
    def run_four_ranks(node_count, *arguments):
        return mpi.run_job(f"--local-nodes={node_count}", "-n", 4, "--wdir", tmp_path, *arguments)

    return run_four_ranks


@with_any_node_count
@pytest.mark.parametrize("scenario", ["death", "death-after-fence"])
def test_fences_with_a_dead_rank_fail_on_all_survivors(run_job, client, node_count, scenario):
    result = run_job(node_count, "--on-failure=continue", client, scenario)
    assert result.assert_failure(3, "rank 1").stdout == 3 * "passed\n"


def assert_call_waits_for_wrapper(run_job, client, node_count, call_name):
    script = '"$@"; status=$?; touch crashed; sleep 1; exit $status'
    result = run_job(node_count, "sh", "-c", script, "sh", client, "crash", call_name)
    assert result.assert_failure(3, "rank 1").stdout == ""


@with_any_node_count
@pytest.mark.parametrize("call_name", ["fence", "connect"])
def test_fence_waits_for_the_wrapper_of_a_crashed_program(run_job, client, node_count, call_name):
    assert_call_waits_for_wrapper(run_job, client, node_count, call_name)


@with_release_4_or_later
def test_group_waits_for_the_wrapper_of_a_crashed_program(run_job, client):
    assert_call_waits_for_wrapper(run_job, client, 2, "group")


@with_any_node_count
def test_fence_with_finalized_and_exited_ranks_ends_the_job(run_job, client, node_count):
    run_job(node_count, client, "exit").assert_failure(1, "which already ended")


@with_any_node_count
@pytest.mark.parametrize("scenario", ["nonblocking", "timeout", "long-list", "beside-connect"])
def test_each_call_is_one_entry_of_its_rank(run_job, client, node_count, scenario):
    assert run_job(node_count, client, scenario).assert_success().stdout == 4 * "passed\n"


@with_release_4_or_later
@with_any_node_count
def test_group_operations_match_by_name(run_job, client, node_count):
    assert run_job(node_count, client, "two-groups").assert_success().stdout == 4 * "passed\n"


@with_release_4_or_later
@with_any_node_count
def test_death_fails_a_pending_group_operation(run_job, client, node_count):
    result = run_job(node_count, "--on-failure=continue", client, "group-death")
    assert result.assert_failure(3, "rank 1").stdout == 3 * "passed\n"


@pytest.mark.parametrize("build", CLIENTS[:3], indirect=True)  # libpmix 5 names the members
def test_fence_may_name_an_invited_group(run_job, client):
    assert run_job(2, client, "invited-group").assert_success().stdout == 4 * "passed\n"


@with_release_4_or_later
def test_fence_may_name_a_group(run_job, client):
    assert run_job(2, client, "group-name").assert_success().stdout == 4 * "passed\n"


@with_release_4_or_later
@pytest.mark.parametrize("scenario", ["dead-owner", "last-commit"])
def test_values_outlive_their_owner(run_job, client, scenario):
    result = run_job(2, "--on-failure=continue", client, scenario)
    assert result.assert_failure(3, "rank 1").stdout == 3 * "passed\n"


@pytest.mark.parametrize(("node_count", "scenario"), [(1, "no-owner"), (2, "no-owner-absent")])
def test_get_without_a_rank_finds_the_keys_of_all_nodes(run_job, client, node_count, scenario):
    assert run_job(node_count, client, scenario).assert_success().stdout == 4 * "passed\n"


@with_any_node_count
@pytest.mark.parametrize("scenario", ["late-keys", "key-in-value"])
def test_get_waits_for_its_key(run_job, client, node_count, scenario):
    assert run_job(node_count, client, scenario).assert_success().stdout == 4 * "passed\n"


@with_any_node_count
def test_get_without_a_rank_ends_at_its_timeout(run_job, client, node_count):
    assert run_job(node_count, client, "no-owner-timeout").assert_success().stdout == 4 * "passed\n"


def test_get_returns_the_latest_of_many_commits(run_job, client):
    assert run_job(2, client, "incremental").assert_success().stdout == 4 * "passed\n"
