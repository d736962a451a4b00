"""A rank or its node dies before a request of a spawn, and the job must not hang."""

import pytest
from harness.mpi import ALL_COMPILERS, compile_program

TIMEOUT_S = 60
VARIABLES = {
    "OMPI_MCA_btl": "self,tcp",
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_coll": "^ucc,han",
    "MPIR_CVAR_CH4_NETMOD": "ofi",
    "FI_PROVIDER": "tcp",
}
# Open MPI's roots commit or spawn in step 0, exchange their lists in steps 1 and 2, connect in
# step 3, and agree on a communicator in steps 4 to 9. Another rank commits, if it is a child's,
# and connects. Open MPI 5 itself fails after a parent's death from step 4 on, and after a child's
# from step 8 on (open_mpi_loops_after_death_in_spawn.sh).
OTHER_RANKS = [("parent", 1, 0), ("child", 1, 0), ("child", 1, 1)]
SURVIVABLE_DEATHS = [
    *OTHER_RANKS,
    *(("parent", 0, step) for step in range(4)),
    *(("child", 0, step) for step in range(8)),
]
OPEN_MPI_DEATHS = [
    *OTHER_RANKS,
    *((side, 0, step) for side in ("parent", "child") for step in (1, 2, 3, 4, 9)),
]
MPICH_DEATHS = [("parent", 0, 0), ("child", 0, 0), ("child", 1, 6), ("child", 0, 9)]

pytestmark = pytest.mark.release_only
with_each_fault = pytest.mark.parametrize("fault", ["rank", "node"])


@pytest.fixture(scope="session")
def program(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("spawn_faults")
    return compile_program(ALL_COMPILERS[request.param], "spawn_faults.c", directory, "-rdynamic")


@pytest.fixture
def run_job(mpi, program, fault, tmp_path):
    def run(option, side, rank, step):
        # A rank that loops in Open MPI prints gigabytes.
        options = ("--local-nodes=4", "--ppn=1", "-n", 2, "--wdir", tmp_path, "--error=/dev/null")
        job = mpi.start_job(*options, option, program, side, rank, step, fault, **VARIABLES)
        result = job.wait_for_exit(TIMEOUT_S)
        assert (tmp_path / "has_failed").exists()
        return result

    return run


@with_each_fault
@pytest.mark.parametrize("program", ["openmpi5"], indirect=True)
@pytest.mark.parametrize(("side", "rank", "step"), SURVIVABLE_DEATHS)
def test_ulfm_parent_survives(run_job, side, rank, step):
    result = run_job("--with-ft=ulfm", side, rank, step).assert_success()
    assert result.stdout.count("parent has returned") == (1 if side == "parent" else 2)


@with_each_fault
@pytest.mark.parametrize(
    ("program", "side", "rank", "step"),
    [("openmpi", *death) for death in OPEN_MPI_DEATHS]
    + [("mpich5", *death) for death in MPICH_DEATHS],
    indirect=["program"],
)
def test_death_is_the_cause_of_the_jobs_end(run_job, fault, side, rank, step):
    result = run_job("--on-failure=auto", side, rank, step)
    assert result.exit_status == (137 if fault == "rank" else 125), result.stderr


@pytest.mark.parametrize(("program", "fault"), [("openmpi", "rank")], indirect=["program"])
@pytest.mark.parametrize("step", [2, 4, 9])
def test_open_mpi_4_parent_tolerates_the_death_of_a_childs_root(run_job, step):
    result = run_job("--on-failure=tolerate", "child", 0, step).assert_success()
    assert result.stdout.count("parent has returned") == 2
