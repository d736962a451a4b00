"""What differs between MPI libraries, with Debian's and conda-forge's."""

import json
import re
import sys
import time

import pytest
from harness import BANYAN, wait_until
from harness.mpi import (
    ALL_COMPILERS,
    CONDA_LIBRARIES,
    compile_program,
    describe_ranks,
    make_topology_variables,
)
from harness.runner import STRAY_TIMEOUT_S

TWO_BY_TWO = ("--local-nodes=2", "--ppn=2")
OPEN_MPI_LIBRARIES = [name for name in ALL_COMPILERS if name.startswith("openmpi")]


def with_libraries(names):
    return pytest.mark.parametrize("program", sorted(names), indirect=True)


@pytest.fixture(scope="session", params=ALL_COMPILERS)
def program(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("mpi")
    return compile_program(ALL_COMPILERS[request.param], "scenarios.c", directory)


@pytest.fixture
def transport_variables(request):
    """smcuda in conda-forge's Open MPI 4.1 crashes if a message arrives during MPI_Init."""
    is_affected = request.node.callspec.params["program"] == "openmpi4"
    return {"OMPI_MCA_btl": "^smcuda"} if is_affected else {}


def test_communicators_follow_a_cyclic_placement(mpi, program):
    result = mpi.run_job("--local-nodes=2", "-n", 5, "--map-by=node", program, "describe")
    assert result.assert_success().get_sorted_lines() == describe_ranks([[0, 2, 4], [1, 3]])
    assert result.stderr == ""
    assert mpi.list_files() == []


@with_libraries(CONDA_LIBRARIES.keys() - {"openmpi4"})
@pytest.mark.parametrize("nodes", [[[0, 1], [2, 3], [4, 5]], [[0], [1]], [[0, 1, 2, 3]]])
def test_session_creates_communicators_from_groups(mpi, program, nodes):
    placement = (f"--local-nodes={len(nodes)}", f"--ppn={len(nodes[0])}")
    result = mpi.run_job(*placement, program, "session")
    assert result.assert_success().get_sorted_lines() == describe_ranks(nodes)
    assert mpi.list_files() == []


@with_libraries(OPEN_MPI_LIBRARIES)
@pytest.mark.parametrize("collects_data", [0, 1])
def test_open_mpi_starts_asynchronously(mpi, program, collects_data):
    variables = {
        "OMPI_MCA_pmix_base_async_modex": "1",
        "OMPI_MCA_async_mpi_init": "1",
        "OMPI_MCA_pmix_base_collect_data": str(collects_data),
    }
    result = mpi.run_job("--local-nodes=3", "--ppn=1", program, "describe", **variables)
    assert result.assert_success().get_sorted_lines() == describe_ranks([[0], [1], [2]])
    assert result.stderr == ""


@with_libraries(OPEN_MPI_LIBRARIES)
@pytest.mark.parametrize(("collects_data", "late_rank"), [(0, 1), (1, 0)])
def test_asynchronous_start_waits_for_a_late_local_rank(
    mpi, program, transport_variables, collects_data, late_rank
):
    """OpenPMIx's own timeout is 2 s. On one node, it also applies before the owner connects."""
    variables = {
        **transport_variables,
        "OMPI_MCA_pmix_base_async_modex": "1",
        "OMPI_MCA_pmix_base_collect_data": str(collects_data),
    }
    script = f'[ $BANYAN_RANK = {late_rank} ] && sleep 3; exec "$0" describe'
    result = mpi.run_job("-n", 3, "sh", "-c", script, program, **variables)
    assert result.assert_success().get_sorted_lines() == describe_ranks([range(3)])
    assert result.stderr == ""


@with_libraries(OPEN_MPI_LIBRARIES)
@pytest.mark.parametrize("collects_data", [0, 1])
def test_asynchronous_programs_in_turn_wait_for_a_late_rank(
    mpi, program, transport_variables, collects_data
):
    variables = {
        **transport_variables,
        "OMPI_MCA_async_mpi_init": "1",
        "OMPI_MCA_pmix_base_async_modex": "1",
        "OMPI_MCA_pmix_base_collect_data": str(collects_data),
    }
    script = 'for turn in 1 2; do [ $BANYAN_RANK = 2 ] && sleep 1; "$0" describe || exit; done'
    result = mpi.run_job(*TWO_BY_TWO, "sh", "-c", script, program, **variables)
    expected_lines = sorted(2 * describe_ranks([[0, 1], [2, 3]]))
    assert result.assert_success().get_sorted_lines() == expected_lines
    assert result.stderr == ""


@with_libraries(OPEN_MPI_LIBRARIES)
@pytest.mark.usefixtures("system_pmix_client")
def test_open_mpi_gets_all_local_ranks_in_one_request(mpi, program):
    script = '[ $BANYAN_RANK = 5 ] && export PMIX_MCA_pmix_client_get_verbose=2; exec "$0" describe'
    result = mpi.run_job("--local-nodes=2", "--ppn=4", "sh", "-c", script, program)
    assert result.assert_success().get_sorted_lines() == describe_ranks([range(4), range(4, 8)])
    owners = re.findall(r"REQUESTING DATA FROM SERVER FOR \S+:(\d+) ", result.stderr)
    assert len([owner for owner in owners if int(owner) >= 4]) == 1


@with_libraries(OPEN_MPI_LIBRARIES)
@pytest.mark.parametrize(("has_one_socket", "size"), [(True, 2), (False, 1)])
def test_bound_ranks_share_hardware_communicators(mpi, program, has_one_socket, size):
    variables = make_topology_variables(has_one_socket)
    result = mpi.run_job("-n", 2, "--bind-to=core", program, "hardware", **variables)
    assert result.assert_success().stdout == 2 * f"socket={size} numa={size} l3={size} core=1\n"


def test_abort_ends_the_job_and_leaves_no_files(mpi, program):
    result = mpi.run_job(*TWO_BY_TWO, program, "abort", 42).assert_failure(42, "rank 3")
    assert "aborting\n" in result.stdout
    assert mpi.list_files() == []


@with_libraries(ALL_COMPILERS.keys() & {"intel"})
def test_rank_that_is_killed_in_mpi_init_leaves_no_files(mpi, program, tmp_path_factory):
    directory = tmp_path_factory.mktemp("preload")
    library = compile_program("cc", "kill_before_unlink.c", directory, "-shared", "-fPIC")
    mpi.run_job("-n", 2, "--env", f"LD_PRELOAD={library}", program, "describe").assert_failure(137)
    assert mpi.list_files() == []


@with_libraries(ALL_COMPILERS.keys() - OPEN_MPI_LIBRARIES)
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_node_fails_while_its_ranks_are_in_mpi_init(banyan, mpi, program, tmp_path_factory, fault):
    """The last node's ranks start during the fault."""
    gate = tmp_path_factory.mktemp("gate") / "open"
    script = '[ $BANYAN_RANK -lt 4 ] || until [ -e "$1" ]; do sleep 0.02; done; exec "$0" describe'
    job = mpi.start_job("--local-nodes=3", "--ppn=2", "sh", "-c", script, program, gate)

    def list_missing_ranks():
        options = mpi.make_runner_options()
        result = banyan.start_command(BANYAN, "status", "--json", **options).wait_for_exit()
        jobs = [entry for tree in json.loads(result.stdout)["trees"] for entry in tree["jobs"]]
        return [fence["missing_ranks"] for entry in jobs for fence in entry["open_fences"]]

    wait_until(lambda: list_missing_ranks() == [[4, 5]], "the other ranks wait in MPI_Init")
    daemon = job.find_daemon(1)
    daemon.kill() if fault == "kill" else daemon.suspend()
    gate.touch()
    if fault == "kill":
        assert job.wait_for_exit(timeout_s=15).assert_failure(125, "node 1").stdout == ""
    else:
        time.sleep(2)
        assert job.read_stdout() == ""
        daemon.resume()
        lines = job.wait_for_exit().assert_success().get_sorted_lines()
        assert lines == describe_ranks([[0, 1], [2, 3], [4, 5]])
    wait_until(lambda: not job.find_processes(), "the job's processes exit", STRAY_TIMEOUT_S)
    assert mpi.list_files() == []


def test_ranks_outlive_a_death_if_told_to_continue(mpi, program):
    result = mpi.run_job(*TWO_BY_TWO, "--on-failure=continue", program, "outlive")
    assert result.assert_failure(3, "rank 1").stdout == 3 * "survived\n"


@with_libraries(["mpich"])
def test_spawn_that_the_library_refuses_returns_an_error_on_all_ranks(mpi, program):
    result = mpi.run_job(*TWO_BY_TWO, program, "spawn").assert_success()
    assert result.stdout == 4 * "spawn failed\n"


@with_libraries(OPEN_MPI_LIBRARIES)
def test_ranks_of_one_job_connect(mpi, program, transport_variables):
    result = mpi.run_job(*TWO_BY_TWO, program, "connect", **transport_variables)
    assert result.assert_success().get_sorted_lines() == [*3 * ["remote_size=1"], "remote_size=3"]


def test_pool_executor_spawns_its_workers(mpi):
    script = (
        "from mpi4py.futures import MPIPoolExecutor; print(*MPIPoolExecutor().map(abs, [-1, -2]))"
    )
    result = mpi.run_job(
        "-n", 1, "--local-nodes=1", "--universe-size=3", sys.executable, "-c", script
    )
    assert result.assert_success().stdout == "1 2\n"
