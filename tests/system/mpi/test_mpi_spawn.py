"""MPI_Comm_spawn with real libraries, also while nodes fail."""

import os

import psutil
import pytest
from harness.mpi import ALL_COMPILERS, compile_program

TIMEOUT_S = 60
# Debian's MPICH uses UCX, with which it has no dynamic processes.
LIBRARIES = sorted(ALL_COMPILERS.keys() & {"mpich5", "intel", "openmpi5"})
TWO_NODES = ("--local-nodes=2", "--ppn=3")


@pytest.fixture(scope="session", params=LIBRARIES)
def program(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("spawn")
    return compile_program(ALL_COMPILERS[request.param], "spawn.c", directory)


def test_spawn_multiple_connects_all_ranks(mpi, program):
    result = mpi.run_job(*TWO_NODES, "-n", 2, program, "multiple")
    assert result.assert_success().get_sorted_lines() == [
        "child rank=0 application=0 argument=a b=c has_own_directory=0",
        "child rank=1 application=1 argument=second has_own_directory=1",
        "child rank=2 application=1 argument=second has_own_directory=1",
        *2 * ["parent sum=6 universe=6"],
    ]
    assert mpi.list_files() == []


@pytest.mark.release_only
def test_child_spawns_grandchildren(mpi, program):
    result = mpi.run_job(*TWO_NODES, "-n", 1, program, "nested", 2)
    assert result.assert_success().get_sorted_lines() == ["child sum=6", "child sum=6", "sum=3"]


@pytest.mark.release_only
def test_failed_spawn_returns_an_error_on_all_ranks(mpi, program):
    result = mpi.run_job(*TWO_NODES, "-n", 2, program, "refused", 5)
    assert result.assert_success().stdout == 2 * "sums=-1,-1,1\n"
    assert result.stderr.count("rank 0 cannot spawn") == 2


def test_node_loss_while_ranks_start_fails_only_that_spawn(mpi, program, tmp_path):
    prolog = tmp_path / "prolog"
    prolog.write_text(
        "#!/bin/sh\n"
        f'if [ "$PMI_SPAWNED$BANYAN_RANK" = 12 ] && mkdir {tmp_path}/marker 2> /dev/null; then\n'
        "  kill -9 $BANYAN_DAEMON_PID; sleep 600\n"
        "fi\n"
    )
    prolog.chmod(0o700)
    options = ("--local-nodes=4", "--ppn=2", f"--task-prolog={prolog}")
    result = mpi.run_job(*options, "-n", 2, program, "twice", 3).assert_success()
    assert result.stdout == 2 * "sums=-1,6\n"
    assert "cannot spawn: lost localhost (node 2) with rank 2 during the launch" in result.stderr


@pytest.mark.release_only
def test_death_of_the_only_child_before_the_connection_ends_a_tolerant_parent(mpi, program):
    result = mpi.run_job("--on-failure=tolerate", "-n", 1, program, "crash", 1)
    assert result.exit_status != 0  # Open MPI returns an error, and the default handler aborts
    assert "child job 1" in result.stderr
    assert "signal 9" in result.stderr


@pytest.mark.release_only
@pytest.mark.parametrize("policy", ["auto", "tolerate"])
def test_node_loss_before_the_connection_ends_both_jobs(mpi, program, policy):
    options = ("--local-nodes=2", "--ppn=2", f"--on-failure={policy}")
    job = mpi.start_job(*options, "-n", 1, program, "stall", 3)
    job.wait_for_output("stalled", count=3, timeout_s=TIMEOUT_S)
    daemon_pids = job.read_stdout().split()[1::2]
    psutil.Process(int(max(daemon_pids, key=daemon_pids.count))).kill()
    result = job.wait_for_exit()
    assert result.exit_status != 0
    assert "localhost (node 1) with ranks 1-2" in result.stderr
    assert "sum" not in result.stdout


@pytest.mark.release_only
@pytest.mark.parametrize("program", ["openmpi5"], indirect=True)
def test_death_of_the_requester_before_the_connection_ends_the_child(mpi, program, tmp_path):
    # The child is MPI_Comm_spawn's argv[0], and kills its parent before it calls MPI_Init.
    wrapper = tmp_path / "wrapper"
    wrapper.write_text(
        "#!/bin/bash\n"
        'if [ -z "$OMPI_PARENT_PORT" ]; then\n'
        f'  echo $$ > {tmp_path}/pid; exec -a "$0" {program} "$@"\n'
        "fi\n"
        f'kill -9 $(cat {tmp_path}/pid); exec {program} "$@"\n'
    )
    wrapper.chmod(0o700)
    job = mpi.start_job("--with-ft=ulfm", "-n", 1, wrapper, "quiet", 1)
    result = job.wait_for_exit(TIMEOUT_S)
    assert result.exit_status != 0
    assert "rank 0 on localhost (node 0) was killed by signal 9" in result.stderr


PMI1_LIBRARIES = [
    pytest.param(name, marks=[pytest.mark.release_only] if name == "intel" else [])
    for name in LIBRARIES
    if name != "openmpi5"
]


@pytest.mark.parametrize("program", PMI1_LIBRARIES, indirect=True)
@pytest.mark.parametrize("policy", ["auto", "tolerate"])
def test_child_without_mpi_leaves_no_pmi1_parent_waiting(mpi, program, policy):
    job = mpi.start_job(f"--on-failure={policy}", "-n", 1, program, "without-mpi", 2)
    result = job.wait_for_exit(TIMEOUT_S)
    assert "rank 0, which exited without MPI_Init" in result.stderr
    # An exit before all ranks of the child have started is still an error of the call.
    is_refused = "rank 0 cannot spawn" in result.stderr
    assert (result.exit_status, result.stdout) == ((0, "sums=-1,1\n") if is_refused else (1, ""))


@pytest.mark.release_only
@pytest.mark.parametrize(
    ("program", "policy"),
    [("openmpi4", "auto"), ("openmpi4", "tolerate"), ("openmpi5", "auto")],
    indirect=["program"],
)
def test_child_without_mpi_ends_an_open_mpi_parent(mpi, program, policy):
    job = mpi.start_job(f"--on-failure={policy}", "-n", 2, program, "without-mpi", 1)
    job.wait_for_exit(TIMEOUT_S).assert_failure(1, "the child job ended before it connected")


@pytest.mark.release_only
@pytest.mark.parametrize("program", ["openmpi5"], indirect=True)
@pytest.mark.parametrize(
    "options",
    ["--with-ft=ulfm", "--on-failure=continue --local-nodes=2"],
)
def test_child_without_mpi_fails_the_spawn_on_all_open_mpi_5_ranks(mpi, program, options):
    job = mpi.start_job(*options.split(), "-n", 2, program, "without-mpi", 1)
    assert job.wait_for_exit(TIMEOUT_S).assert_success().stdout == 2 * "sums=-1,1\n"


@pytest.mark.release_only
@pytest.mark.parametrize("program", ["openmpi5"], indirect=True)
@pytest.mark.parametrize("node_count", [1, 2])
def test_death_in_a_childs_mpi_init_is_tolerated(mpi, program, tmp_path, node_count):
    # The scenario's first child. Rank 1 is killed in MPI_Init, and rank 0 calls it only then.
    wrapper = tmp_path / "true"
    wrapper.write_text(
        "#!/bin/sh\n"
        f"cd {tmp_path}\n"
        'if [ "$BANYAN_RANK" = 0 ]; then\n'
        "  until [ -e killed ]; do sleep 0.05; done\n"
        "else\n"
        "  (sleep 2; touch killed; kill -KILL $$) >/dev/null 2>&1 &\n"
        "fi\n"
        f"exec {program} quiet\n"
    )
    wrapper.chmod(0o755)
    options = ["--with-ft=ulfm", f"--local-nodes={node_count}", f"--ppn={4 // node_count}"]
    options += ["--universe-size=4", "-n", 1]
    search_path = f"{tmp_path}:{os.environ['PATH']}"
    job = mpi.start_job(*options, program, "without-mpi", 2, PATH=search_path)
    result = job.wait_for_exit(TIMEOUT_S).assert_success()
    assert result.stdout == "sums=-1,1\n"
    assert "continued without rank 1" in result.stderr


@pytest.mark.release_only
@pytest.mark.parametrize("program", ["mpich5"], indirect=True)
@pytest.mark.parametrize(("target", "expected_status"), [("$$", 137), ("$BANYAN_DAEMON_PID", 125)])
def test_loss_of_the_requester_ends_a_pmi1_child(mpi, program, tmp_path, target, expected_status):
    # The child's MPI_Init reads the port. The requester is stopped, so it never accepts.
    wrapper = tmp_path / "wrapper"
    wrapper.write_text(
        "#!/bin/bash\n"
        f"cd {tmp_path}\n"
        'if [ -z "$PMI_SPAWNED" ]; then\n'
        f'  echo $$ > requester_pid; echo {target} > target_pid; exec -a "$0" {program} "$@"\n'
        "fi\n"
        f'kill -STOP $(cat requester_pid); echo ready; exec {program} "$@"\n'
    )
    wrapper.chmod(0o700)
    options = ("--local-nodes=2", "--ppn=1", "--on-failure=tolerate")
    job = mpi.start_job(*options, "-n", 1, wrapper, "quiet", 1)
    job.wait_for_output("ready", timeout_s=TIMEOUT_S)
    psutil.Process(int((tmp_path / "target_pid").read_text())).kill()
    result = job.wait_for_exit(TIMEOUT_S)
    assert result.exit_status == expected_status
    assert "rank 0 of its parent, which spawned it, has died" in result.stderr


@pytest.mark.release_only
@pytest.mark.parametrize("program", [*LIBRARIES, "openmpi4"], indirect=True)
def test_spawn_of_zero_ranks_leaves_no_rank_waiting(mpi, program, request):
    result = mpi.start_job("-n", 2, program, "without-mpi", 0).wait_for_exit(TIMEOUT_S)
    if request.node.callspec.params["program"] == "openmpi4":
        assert result.exit_status == 1
        assert "would tell only one of its ranks: maxprocs is 0" in result.stderr
    else:
        assert result.assert_success().stdout == 2 * "sums=-1,1\n"
        assert "rank 0 cannot spawn" in result.stderr
